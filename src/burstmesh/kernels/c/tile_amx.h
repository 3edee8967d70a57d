/* The product of INT8 operands on Intel's AMX. It has run only in a software model: see isa.py.
 *
 * A tile register holds 16 vectors. 16 consecutive vectors of a panel are a tile of `b`. A tile of
 * `a` is their transpose, which `quantize_panel` stores.
 */
#include <errno.h>
#include <setjmp.h>

#ifndef LOAD_TILE /* tests/kernels/amx_model.h defines these macros. */
/* Assembly needs no compiler support, and declares the memory accesses, unlike GCC 12's intrinsics.
 * Register numbers must be literals. */
static const struct {
    uint8_t palette, start_row, reserved[14];
    uint16_t row_bytes[16];
    uint8_t row_counts[16];
} TILE_CONFIG = {1, 0, {0}, {64, 64, 64, 64, 64, 64, 64, 64}, {16, 16, 16, 16, 16, 16, 16, 16}};

enum { REQUEST_XCOMP_PERMISSION = 0x1023, XFEATURE_TILE_DATA = 18 };
#define REQUEST_TILES() syscall(SYS_arch_prctl, REQUEST_XCOMP_PERMISSION, XFEATURE_TILE_DATA)
#define CONFIGURE_TILES() __asm__ volatile("ldtilecfg %0" : : "m"(TILE_CONFIG))
#define RELEASE_TILES() __asm__ volatile("tilerelease" : :)
#define ZERO_TILE(tile) __asm__ volatile("tilezero %%tmm" #tile : :)
#define ACCESS_TILE(code, vectors) \
    __asm__ volatile(code : : "r"(vectors), "r"(sizeof(Floats)) : "memory")
#define LOAD_TILE(tile, vectors) ACCESS_TILE("tileloadd (%0,%1), %%tmm" #tile, vectors)
#define STORE_TILE(tile, vectors) ACCESS_TILE("tilestored %%tmm" #tile ", (%0,%1)", vectors)
#define MULTIPLY_TILES(sums, a, b) \
    __asm__ volatile("tdpbssd %%tmm" #b ", %%tmm" #a ", %%tmm" #sums : :)
#endif

/* Sets sums[j][i] to the integer products of lane i of two panels of `a` with panel j of `b`. */
INLINE void sum_amx_tiles(Floats sums[2][2 * LANES], Panels a, Panels b, int64_t depth) {
    ZERO_TILE(0);
    ZERO_TILE(1);
    ZERO_TILE(2);
    ZERO_TILE(3);
    FOR_VECTORS(index, round_up(depth, ROTATION_SIZE) / 4) {
        LOAD_TILE(6, b.data + index);
        LOAD_TILE(4, a.data + index);
        MULTIPLY_TILES(0, 4, 6);
        LOAD_TILE(5, a.data + a.stride + index);
        MULTIPLY_TILES(1, 5, 6);
        LOAD_TILE(7, b.data + b.stride + index);
        MULTIPLY_TILES(2, 4, 7);
        MULTIPLY_TILES(3, 5, 7);
    }
    STORE_TILE(0, &sums[0][0]);
    STORE_TILE(1, &sums[0][LANES]);
    STORE_TILE(2, &sums[1][0]);
    STORE_TILE(3, &sums[1][LANES]);
}

/* Like `multiply_panels`, after CONFIGURE_TILES. Both operands start at a multiple of PADDING. */
NOINLINE void multiply_amx_panels(Matrix output, OutputMode mode, Panels a, Panels b, int64_t depth,
                                  Prefetches *queue) {
    _Alignas(64) Floats sums[2][2 * LANES];
    FOR_RANGE(row, 0, output.rows, PADDING) FOR_RANGE(column, 0, output.columns, PADDING) {
        sum_amx_tiles(sums, offset_panels(a, row, 0), offset_panels(b, column, 0), depth);
        FOR_VECTORS(lane, MIN(PADDING, output.columns - column)) {
            Floats b_scales = *get_scales(offset_panels(b, column + lane, 0));
            FOR(i, MIN(PADDING, output.rows - row)) {
                float a_scale = (*get_scales(offset_panels(a, row + i, 0)))[i & (LANES - 1)];
                Floats values = CONVERT((Masks)sums[lane / LANES][i], Floats) * b_scales * a_scale;
                char *target = output.data + (row + i) * output.stride + (column + lane) * 4;
                *(Floats *)target = mode == ADD ? values + *(Floats *)target : values;
                issue_prefetches(queue, 1);
            }
        }
    }
}

static sigjmp_buf probe_context;
static void abort_probe(int signal_number) { siglongjmp(probe_context, 1); }

/* Requests Linux's permission to use tiles in all threads of this process, and executes each tile
 * instruction. Returns 0, the `errno` of the request, or -1 after SIGILL. */
KERNEL(enable_tiles, "") {
    if (REQUEST_TILES() != 0) RETURN(errno);
    struct sigaction action = {.sa_handler = abort_probe}, previous_action;
    sigaction(SIGILL, &action, &previous_action);
    volatile int result = -1;
    if (sigsetjmp(probe_context, true) == 0) {
        Floats zeros[LANES] = {0}, sums[2][2 * LANES];
        CONFIGURE_TILES();
        sum_amx_tiles(sums, (Panels){zeros}, (Panels){zeros}, ROTATION_SIZE);
        RELEASE_TILES();
        result = 0;
    }
    sigaction(SIGILL, &previous_action, NULL);
    RETURN(result);
}
