/* Vector types of the instruction set that is being compiled.
 *
 * Most kernels are plain loops, which the compiler vectorizes without changing a result. These
 * types serve the rest. LANES differs between instruction sets, so no result may depend on it.
 */
#if defined(__AVX512F__)
#include <immintrin.h>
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

INLINE uint32_t get_bits(float value) { return (union { float f; uint32_t u; }){.f = value}.u; }
INLINE float get_float(uint32_t bits) { return (union { float f; uint32_t u; }){.u = bits}.f; }

/* Rounds to the nearest bf16, ties to even. */
INLINE uint16_t round_to_bf16(float value) {
    uint32_t bits = get_bits(value);
    return value != value ? 0x7fc0 : (bits + 0x7fff + (bits >> 16 & 1)) >> 16;
}
