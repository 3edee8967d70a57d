/* Independent multiply-adds on registers, which is the most that a core can compute. */
#include <immintrin.h>

#define DEFINE_LOOP(name, isa, Vector, operation)                                       \
    __attribute__((target(isa))) float name(long round_count, float value) {            \
        Vector sums[12], x = value - (Vector){0};                                       \
        for (int i = 0; i < 12; i++) sums[i] = x * (float)i;                            \
        for (long round = 0; round < round_count; round++)                              \
            for (int i = 0; i < 12; i++) sums[i] = operation;                           \
        for (int i = 1; i < 12; i++) sums[0] += sums[i];                                \
        return sums[0][0];                                                              \
    }

DEFINE_LOOP(run_avx2, "avx2,fma", __m256, _mm256_fmadd_ps(x, x, sums[i]))
DEFINE_LOOP(run_avx512, "avx512f", __m512, _mm512_fmadd_ps(x, x, sums[i]))
DEFINE_LOOP(run_avx512bf16, "avx512bf16", __m512, _mm512_dpbf16_ps(sums[i], (__m512bh)x, (__m512bh)x))

/* Assembly, because GCC would hoist the integer product out of the loop, or spill the sums. */
#define RUN_ASSEMBLY(code) ({                                                 \
    __auto_type sum = sums[i];                                                \
    __typeof__(sum) product;                                                  \
    __asm__ volatile(code : "+v"(sum), "=&v"(product) : "v"(x));              \
    sum;                                                                      \
})
#define ADD_INT16_PRODUCTS RUN_ASSEMBLY("vpmaddwd %2, %2, %1; vpaddd %1, %0, %0")

DEFINE_LOOP(run_avx2_int16, "avx2", __m256, ADD_INT16_PRODUCTS)
DEFINE_LOOP(run_avx512_int16, "avx512bw", __m512, ADD_INT16_PRODUCTS)
DEFINE_LOOP(run_avx512vnni, "avx512vnni", __m512, RUN_ASSEMBLY("vpdpbusd %2, %2, %0"))
