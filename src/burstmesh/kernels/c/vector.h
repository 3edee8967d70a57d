/* Vector types of the instruction set that is being compiled.
 *
 * Most kernels are plain loops, which the compiler vectorizes without changing a result. These
 * types serve the rest. LANES differs between instruction sets, so no result may depend on it.
 */
#if defined(__AVX512F__)
#include <immintrin.h>
#define LANES 16
#elif defined(USE_AMX) /* The tests' software model, which needs no AVX-512. */
#define LANES 16
#elif defined(__AVX2__)
#include <immintrin.h>
#define LANES 8
#elif defined(USE_NEON)
#include <arm_neon.h>
#define LANES 4
#else
#define LANES 4
#endif

#define INLINE static inline __attribute__((always_inline))
#define JOIN_TOKENS(a, b) a##b
#define JOIN(a, b) JOIN_TOKENS(a, b)
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

/* Pointers to these types may be unaligned, so `*(Floats *)pointer` is a load or a store. */
typedef float Floats __attribute__((vector_size(4 * LANES), aligned(1)));
typedef uint32_t Words __attribute__((vector_size(4 * LANES), aligned(1)));

/* Converts each lane of `vector` to the element type of `Type`. */
#if defined(__clang__) || __GNUC__ >= 9
#define CONVERT(vector, Type) __builtin_convertvector(vector, Type)
#else
#define CONVERT(vector, Type) ({                                          \
    __auto_type source = (vector);                                        \
    Type converted;                                                       \
    for (int lane = 0; lane < LANES; lane++) converted[lane] = source[lane]; \
    converted;                                                            \
})
#endif

#ifdef USE_BF16
/* Assembly, because GCC has the intrinsics of AVX512-BF16 only from version 10. */
INLINE __m256i convert_to_bf16(Floats values) {
    __m256i result;
    __asm__("vcvtneps2bf16 %1, %0" : "=v"(result) : "v"(values));
    return result;
}

INLINE Floats convert_pair_to_bf16(Floats low, Floats high) {
    Floats result;
    __asm__("vcvtne2ps2bf16 %1, %2, %0" : "=v"(result) : "v"(low), "v"(high));
    return result;
}
#endif

INLINE uint32_t get_bits(float value) { return (union { float f; uint32_t u; }){.f = value}.u; }
INLINE float get_float(uint32_t bits) { return (union { float f; uint32_t u; }){.u = bits}.f; }

/* Rounds to the nearest bf16, ties to even. */
INLINE uint16_t round_to_bf16(float value) {
    uint32_t bits = get_bits(value);
    return value != value ? 0x7fc0 : (bits + 0x7fff + (bits >> 16 & 1)) >> 16;
}
