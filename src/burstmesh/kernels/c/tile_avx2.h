/* The tile's loop on AVX2, in assembly.
 *
 * It needs all 16 vector registers. GCC 12 then spills the sums in every iteration, which costs a
 * third of the speed (journal/muon.md). ymm15 holds a value of `a`, and ymm12 to ymm14 the vectors
 * of `b`. INT8 needs ymm14 for products, and reads its third vector of `b` from memory.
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
              [last] "r"((uintptr_t)end - sizeof *end)                                       \
            : "xmm12", "xmm13", "xmm14", "xmm15", "cc", "memory")

/* Sets `sums` to the products of panels of `length` vectors, a positive multiple of 4. */
INLINE void sum_avx2_tile(Floats sums[4][3], const float *a, Panels b, int64_t length,
                          const char ***next, const char **end, int vector_count) {
    const char *line;
    if (b.format == INT8) {
        if (vector_count == 3) RUN_TILE_LOOP(ADD_INTEGER_VECTORS, 3);
        else if (vector_count == 2) RUN_TILE_LOOP(ADD_INTEGER_VECTORS, 2);
        else RUN_TILE_LOOP(ADD_INTEGER_VECTORS, 1);
    } else if (vector_count == 3) RUN_TILE_LOOP(ADD_FLOAT_VECTORS, 3);
    else if (vector_count == 2) RUN_TILE_LOOP(ADD_FLOAT_VECTORS, 2);
    else RUN_TILE_LOOP(ADD_FLOAT_VECTORS, 1);
}
