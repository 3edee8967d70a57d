/* The loop of a full tile on AVX2, in assembly.
 *
 * It needs all 16 vector registers. GCC 12 then spills the sums in every iteration, which halves
 * the speed (journal/muon.md). ymm12 to ymm14 hold the vectors of `b`, and ymm15 a value of `a`.
 */
#define FLOAT_ROW(k, i)                                     \
    "vbroadcastss 32*" #k "+4*" #i "(%[a]), %%ymm15\n"      \
    "vfmadd231ps %%ymm12, %%ymm15, %[sum" #i "0]\n"         \
    "vfmadd231ps %%ymm13, %%ymm15, %[sum" #i "1]\n"         \
    "vfmadd231ps %%ymm14, %%ymm15, %[sum" #i "2]\n"
#define FLOAT_DEPTH(k)                                      \
    "vmovups 32*" #k "(%[b]), %%ymm12\n"                    \
    "vmovups 32*" #k "(%[b],%[stride]), %%ymm13\n"          \
    "vmovups 32*" #k "(%[b],%[stride],2), %%ymm14\n"        \
    FLOAT_ROW(k, 0) FLOAT_ROW(k, 1) FLOAT_ROW(k, 2) FLOAT_ROW(k, 3)

#define EACH_ROW_SUM(macro, i) macro(i, 0) macro(i, 1) macro(i, 2)
#define EACH_SUM(macro) \
    EACH_ROW_SUM(macro, 0) EACH_ROW_SUM(macro, 1) EACH_ROW_SUM(macro, 2) EACH_ROW_SUM(macro, 3)
#define ZERO_SUM(i, j) "vxorps %[sum" #i #j "], %[sum" #i #j "], %[sum" #i #j "]\n"
#define SUM_OPERAND(i, j) [sum##i##j] "=&x"(sums[i][j]),

/* Sets `sums` to the chains over `depth` terms, which is a positive multiple of 4. */
INLINE void sum_float_tile(Floats sums[4][3], const float *a, Panels b, int64_t depth,
                           const char ***next, const char **end) {
    const char *line;
    __asm__(EACH_SUM(ZERO_SUM)
            ".p2align 4\n"
            "1: cmp %[end], %[next]\n"
            "jae 2f\n"
            "mov (%[next]), %[line]; prefetcht1 (%[line])\n"
            "mov 8(%[next]), %[line]; prefetcht1 (%[line])\n"
            "add $16, %[next]\n"
            "2:" FLOAT_DEPTH(1) FLOAT_DEPTH(0) FLOAT_DEPTH(3) FLOAT_DEPTH(2)
            "sub $-128, %[a]; sub $-128, %[b]\n"
            "sub $4, %[depth]; jg 1b"
            : EACH_SUM(SUM_OPERAND) [a] "+&r"(a), [b] "+&r"(b.data), [depth] "+&r"(depth),
              [next] "+&r"(*next), [line] "=&r"(line)
            : [stride] "r"(b.stride * sizeof(Floats)), [end] "r"((uintptr_t)end - sizeof *end)
            : "xmm12", "xmm13", "xmm14", "xmm15", "cc", "memory");
}
