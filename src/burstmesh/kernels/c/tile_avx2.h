/* The tile's loop on AVX2, in assembly.
 *
 * It needs all 16 vector registers. GCC 12 then spills the sums in every iteration, which costs a
 * third of the speed (journal/muon.md). ymm15 holds a value of `a`, and ymm12 to ymm14 the vectors
 * of `b`. INT8 needs ymm14 for products, and reads its third vector of `b` from memory.
 * INT7 has only two vectors, so the registers of their third sums hold `b` at two depths.
 */
#define IF_VECTOR(j, code) ".if " #j " < %c[count]\n" code "\n.endif\n"
#define SUM(i, j) "%[sum" #i #j "]"
#define B_VECTOR_0(k) "32*" #k "(%[b])"
#define B_VECTOR_1(k) "32*" #k "(%[b],%[stride])"
#define B_VECTOR_2(k) "32*" #k "(%[b],%[stride],2)"
#define LOAD_B(k, j, number) IF_VECTOR(j, "vmovups " B_VECTOR_##j(k) ", %%ymm" #number)

#define ADD_FLOATS(b, sum) "vfmadd231ps " b ", %%ymm15, " sum
#define ADD_INTEGERS(b, sum) "vpmaddwd " b ", %%ymm15, %%ymm14; vpaddd %%ymm14, " sum ", " sum
#define ADD_ROW(add, third, k, i)                      \
    "vbroadcastss 32*" #k "+4*" #i "(%[a]), %%ymm15\n" \
    IF_VECTOR(0, add("%%ymm12", SUM(i, 0)))            \
    IF_VECTOR(1, add("%%ymm13", SUM(i, 1)))            \
    IF_VECTOR(2, add(third, SUM(i, 2)))
#define ADD_ROWS(add, third, k)                         \
    LOAD_B(k, 0, 12) LOAD_B(k, 1, 13)                   \
    ADD_ROW(add, third, k, 0) ADD_ROW(add, third, k, 1) \
    ADD_ROW(add, third, k, 2) ADD_ROW(add, third, k, 3)
#define ADD_FLOAT_VECTORS(k) LOAD_B(k, 2, 14) ADD_ROWS(ADD_FLOATS, "%%ymm14", k)
#define ADD_INTEGER_VECTORS(k) ADD_ROWS(ADD_INTEGERS, B_VECTOR_2(k), k)

/* Four products of 127 and 63 fit in int16, so two depths share one widening. */
#define ADD_BYTES(i, j, first_b, second_b, first, second)                       \
    IF_VECTOR(j, "vpmaddubsw " first_b ", %%ymm14, " first "\n"                 \
                 "vpmaddubsw " second_b ", %%ymm15, " second "\n"               \
                 "vpaddw " first ", " second ", " first "\n"                    \
                 "vpmaddwd (%[ones]), " first ", " first "\n"                   \
                 "vpaddd " first ", " SUM(i, j) ", " SUM(i, j))
#define ADD_BYTE_ROW(k, i)                                                      \
    "vbroadcastss 32*" #k "+4*" #i "(%[a]), %%ymm14\n"                          \
    "vbroadcastss 32*" #k "+32+4*" #i "(%[a]), %%ymm15\n"                       \
    ADD_BYTES(i, 0, SUM(0, 2), SUM(1, 2), "%%ymm12", "%%ymm13")                 \
    ADD_BYTES(i, 1, SUM(2, 2), SUM(3, 2), "%%ymm14", "%%ymm15")
#define LOAD_BYTES(k, j, first, second) \
    IF_VECTOR(j, "vmovups " B_VECTOR_##j(k) ", " first "; vmovups 32+" B_VECTOR_##j(k) ", " second)
#define ADD_BYTE_VECTORS(k)                                                     \
    ".if " #k " == 0 || " #k " == 2\n"                                          \
    LOAD_BYTES(k, 0, SUM(0, 2), SUM(1, 2)) LOAD_BYTES(k, 1, SUM(2, 2), SUM(3, 2)) \
    ADD_BYTE_ROW(k, 0) ADD_BYTE_ROW(k, 1) ADD_BYTE_ROW(k, 2) ADD_BYTE_ROW(k, 3) ".endif\n"
static const _Alignas(32) int16_t ONES[16] = {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1};

#define EACH_ROW_SUM(macro, i) macro(i, 0) macro(i, 1) macro(i, 2)
#define EACH_SUM(macro) \
    EACH_ROW_SUM(macro, 0) EACH_ROW_SUM(macro, 1) EACH_ROW_SUM(macro, 2) EACH_ROW_SUM(macro, 3)
#define ZERO_SUM(i, j) IF_VECTOR(j, "vxorps " SUM(i, j) ", " SUM(i, j) ", " SUM(i, j))
#define SUM_OPERAND(i, j) [sum##i##j] "=&x"(sums[i][j]),

/* An iteration prefetches two lines, if two are left, and reads four vectors of each panel. */
#define RUN_TILE_LOOP(add_vectors, vector_count)                                             \
    __asm__(EACH_SUM(ZERO_SUM)                                                               \
            ".p2align 4\n"                                                                   \
            "1: cmp %[last], %[next]; jae 2f\n"                                              \
            "mov (%[next]), %[line]; prefetcht1 (%[line])\n"                                 \
            "mov 8(%[next]), %[line]; prefetcht1 (%[line])\n"                                \
            "add $16, %[next]\n"                                                             \
            "2:\n" add_vectors(1) add_vectors(0) add_vectors(3) add_vectors(2)               \
            "add $128, %[a]; add $128, %[b]\n"                                               \
            "sub $4, %[length]; jg 1b"                                                       \
            : EACH_SUM(SUM_OPERAND) [a] "+&r"(a), [b] "+&r"(b.data), [length] "+&r"(length), \
              [next] "+&r"(*next), [line] "=&r"(line)                                        \
            : [stride] "r"(b.stride * sizeof(Floats)), [count] "i"(vector_count),            \
              [last] "r"((uintptr_t)end - sizeof *end), [ones] "r"(ONES)                     \
            : "xmm12", "xmm13", "xmm14", "xmm15", "cc", "memory")

/* Sets `sums` to the products of panels of `length` vectors, a positive multiple of 4. */
INLINE void sum_avx2_tile(Floats sums[4][3], const float *a, Panels b, int64_t length,
                          const char ***next, const char **end, int vector_count) {
    const char *line;
    if (b.format == INT7) {
        if (vector_count == 2) RUN_TILE_LOOP(ADD_BYTE_VECTORS, 2);
        else RUN_TILE_LOOP(ADD_BYTE_VECTORS, 1);
    } else if (b.format == INT8) {
        if (vector_count == 3) RUN_TILE_LOOP(ADD_INTEGER_VECTORS, 3);
        else if (vector_count == 2) RUN_TILE_LOOP(ADD_INTEGER_VECTORS, 2);
        else RUN_TILE_LOOP(ADD_INTEGER_VECTORS, 1);
    } else if (vector_count == 3) RUN_TILE_LOOP(ADD_FLOAT_VECTORS, 3);
    else if (vector_count == 2) RUN_TILE_LOOP(ADD_FLOAT_VECTORS, 2);
    else RUN_TILE_LOOP(ADD_FLOAT_VECTORS, 1);
}
