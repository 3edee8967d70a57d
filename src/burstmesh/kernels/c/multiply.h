/* The matrix product, blocked for the caches, with the elementwise work that follows it.
 *
 * One operand is shared: all threads pack it together, and it may be kept for the next product.
 * The other is private: a thread packs a block of it, which stays in L2 while the shared operand
 * passes by in groups. A lone thread packs each group of a shared `a` just before its first use.
 * Whatever is read or written next is prefetched meanwhile, so weights and saved activations may
 * come from DRAM.
 */
enum { BLOCK_BYTES = 210 << 10, MIN_BLOCK_LANES = 96 }; /* These change no bit. */
enum { GROUP_ROWS = 32, STRIP_COLUMNS = 96 };           /* Nor do these. */
#ifdef USE_AMX
enum { GROUP_COLUMNS = 3 * PADDING };
#else
enum { GROUP_COLUMNS = 48 };
#endif
enum { DEPTH_BLOCK = 512 }; /* Part of the numerics: a float32 output sums chains of this length. */
enum { TRANSPOSE_A = 1, TRANSPOSE_B = 2, GELU_BACKWARD = 4, QUANTIZE = 8 };
enum { SHARE_B = 16, IS_CACHED = 32, IS_LOWER = 64, HAS_7_BITS = 128 };

typedef struct {
    Matrix output, bias, addend;
    Matrix gelu; /* Forward stores GELU's inputs here. Backward replaces them by its outputs. */
    bool is_backward;
} Epilogue;

INLINE void finish_rows(Epilogue e, Matrix sums, int64_t first_row, int64_t first_column) {
    Row bias = get_row(e.bias, 0);
    FOR(row, sums.rows) {
        Row output = get_row(e.output, first_row + row);
        Row addend = get_row(e.addend, first_row + row);
        Row gelu = get_row(e.gelu, first_row + row);
        FOR_VECTORS(index, sums.columns) {
            int64_t column = first_column + index;
            Floats values = *(Floats *)(sums.data + row * sums.stride + index * 4), derivative;
            if (bias.size) values += load(bias, column);
            if (addend.size) values += load(addend, column);
            if (gelu.size && e.is_backward) {
                store(gelu, column, compute_gelu(load(gelu, column), &derivative));
                values *= derivative;
            } else if (gelu.size) {
                store(gelu, column, values);
                values = compute_gelu(values, &derivative);
            }
            store(output, column, values);
        }
    }
}

/* Returns `matrix` with constant fields, which lets the compiler drop the checks of each access. */
INLINE Matrix simplify(Matrix matrix, bool is_bf16) {
    return (Matrix){matrix.rows, matrix.data ? INT64_MAX : 0, matrix.stride, is_bf16, matrix.data};
}

NOINLINE void finish_sums(Epilogue e, Matrix sums, int64_t row, int64_t column) {
    bool is_simple = sums.columns % LANES == 0 && !e.addend.is_bf16 && !e.bias.is_bf16;
    Matrix bias = simplify(e.bias, false);
    Epilogue bf16 = {simplify(e.output, true), bias, {0}, simplify(e.gelu, true), e.is_backward};
    Epilogue float32 = {simplify(e.output, false), bias, simplify(e.addend, false)};
    if (is_simple && e.output.is_bf16 && !e.addend.data && (e.gelu.is_bf16 || !e.gelu.data))
        finish_rows(bf16, sums, row, column);
    else if (is_simple && !e.output.is_bf16 && !e.gelu.data)
        finish_rows(float32, sums, row, column);
    else finish_rows(e, sums, row, column);
}

typedef struct {
    Matrix matrix;
    bool rows_are_lanes, is_a;
} Operand;

INLINE int64_t count_lanes(Operand x) { return x.rows_are_lanes ? x.matrix.rows : x.matrix.columns; }
INLINE int64_t get_depth(Operand x) { return x.rows_are_lanes ? x.matrix.columns : x.matrix.rows; }

/* Returns the part of `x` that has up to `lanes` output indices, and up to `depth` terms. */
INLINE Region get_lanes(Operand x, int64_t lane, int64_t lanes, int64_t k, int64_t depth) {
    lanes = MIN(lanes, count_lanes(x) - lane), depth = MIN(depth, get_depth(x) - k);
    return x.rows_are_lanes ? (Region){x.matrix, lane, lanes, k, depth}
                            : (Region){x.matrix, k, depth, lane, lanes};
}

/* One pass of a product: a range of depths, for a range of the shared operand's lanes.
 * Packed operands hold one chain of depths after the other. */
typedef struct {
    Epilogue epilogue;
    Operand shared, private;
    Format format;
    int64_t k, chain_depth, chain_count;
    int64_t first_lane, lane_count;
    char *packed;
    int64_t block_lanes, group_lanes, group_count;
    bool packs_groups; /* The first block's items pack the shared operand, so they run in order. */
    bool is_lower;     /* The output above the diagonal is not needed. */
    float limit;       /* The largest integer of a quantized operand. */
} Pass;

INLINE int64_t get_chain_bytes(const Pass *pass, int64_t lanes) {
    return round_up(lanes, PADDING) * get_panel_size(pass->chain_depth, pass->format) * 4;
}

INLINE Panels get_chain(const Pass *pass, char *packed, int64_t lanes, int64_t chain) {
    packed += chain * get_chain_bytes(pass, lanes);
    return take_panels(&packed, lanes, pass->chain_depth, pass->format);
}

/* A thread's workspace holds a block, and then the staging of INT8. Returns the end of both. */
INLINE char *find_staging(const Pass *pass, char *workspace, Staging *staging) {
    workspace += pass->chain_count * get_chain_bytes(pass, pass->block_lanes);
    if (is_integer(pass->format)) *staging = take_staging(&workspace, pass->chain_depth);
    return workspace;
}

/* Returns how many lanes of `x` are packed at a time. */
INLINE int64_t get_piece_lanes(Operand x) { return x.rows_are_lanes ? PADDING : STAGED_LANES; }

/* Packs the lanes of `x` from `lane` to `end`. `output` is where they begin in the first of the
 * chains, each of which has `chain_lanes` lanes. */
static void pack_chains(const Pass *pass, Panels output, int64_t chain_lanes, Operand x,
                        int64_t lane, int64_t end, char *workspace) {
    int64_t depth = pass->chain_depth;
    int64_t step = is_integer(pass->format) ? get_piece_lanes(x) : end - lane;
    Staging staging;
    find_staging(pass, workspace, &staging);
    FOR_RANGE(first, lane, end, step)
        FOR(chain, pass->chain_count) {
            Panels piece = offset_panels(output, first - lane, 0);
            piece.data += chain * get_chain_bytes(pass, chain_lanes) / sizeof(Floats);
            int64_t k = pass->k + chain * depth, lanes = MIN(step, end - first);
            Region region = get_lanes(x, first, lanes, k, depth);
            if (!is_integer(pass->format)) {
                pack(piece, region, x.rows_are_lanes);
                continue;
            }
            Region next = chain + 1 < pass->chain_count
                              ? get_lanes(x, first, lanes, k + depth, depth)
                              : get_lanes(x, first + lanes, step, pass->k, depth);
            if (pass->packs_groups && x.is_a) next.rows = 0; /* The tile prefetches these. */
            pack_int8(piece, region, next, x.rows_are_lanes, x.is_a, pass->limit, staging);
        }
}

static void pack_shared_lanes(const void *context, Item item) {
    const Pass *pass = context;
    Panels output = get_chain(pass, pass->packed, pass->lane_count, 0);
    pack_chains(pass, offset_panels(output, item.first, 0), pass->lane_count, pass->shared,
                pass->first_lane + item.first, pass->first_lane + item.end, item.workspace);
}

/* Returns the rows of part `index` out of `count`. */
INLINE Region get_part(Region region, int64_t index, int64_t count) {
    int64_t first = region.rows * index / count, end = region.rows * (index + 1) / count;
    return (Region){region.matrix, region.row + first, end - first, region.column, region.columns};
}

/* Describes up to `lanes` packed lanes as a region, for prefetching. */
INLINE Region get_packed_region(Panels panels, int64_t lanes) {
    Matrix matrix = {.stride = 256, .data = (char *)panels.data};
    return (Region){matrix, 0, lanes * panels.stride / 64, 0, 64};
}

/* Adds one chain to the output `region`, which has at most GROUP_ROWS x STRIP_COLUMNS values. */
INLINE void multiply_chain(Epilogue e, Region region, Panels a, Panels b, int64_t depth,
                           Prefetches *queue) {
    float sums[GROUP_ROWS][STRIP_COLUMNS] __attribute__((aligned(64)));
    Matrix tile = {region.rows, region.columns, sizeof sums[0], false, (char *)sums};
    bool is_direct = !e.output.is_bf16 && !e.bias.data && !e.gelu.data &&
                     (!e.addend.data || e.addend.data == e.output.data) &&
                     region.rows % TILE_ROWS == 0 && region.columns % LANES == 0;
    if (is_direct) tile.stride = e.output.stride;
    if (is_direct) tile.data = get_row(e.output, region.row).data + region.column * 4;
    multiply_panels(tile, is_direct && e.addend.data ? ADD : OVERWRITE, a, b, depth, queue);
    if (!is_direct) finish_sums(e, tile, region.row, region.column);
}

/* An item is one block of the private operand times one group of the shared one. */
static void multiply_group(const void *context, Item item) {
    const Pass *pass = context;
    int64_t block = item.first / pass->group_count, group = item.first % pass->group_count;
    int64_t block_lane = block * pass->block_lanes, group_lane = group * pass->group_lanes;
    int64_t block_lanes = MIN(pass->block_lanes, count_lanes(pass->private) - block_lane);
    int64_t group_lanes = MIN(pass->group_lanes, pass->lane_count - group_lane);
    if (item.previous < 0 || item.previous / pass->group_count != block)
        pack_chains(pass, get_chain(pass, item.workspace, pass->block_lanes, 0), pass->block_lanes,
                    pass->private, block_lane, block_lane + block_lanes, item.workspace);
    int64_t depth = pass->chain_count * pass->chain_depth;
    int64_t next_lane = group + 1 < pass->group_count ? group_lane + group_lanes : 0;
    Region next_block =
        get_lanes(pass->private, block_lane + block_lanes, block_lanes, pass->k, depth);
    Region next_group = {0}; /* Its values, unless they are packed already. */
    if (pass->packs_groups && block == 0) {
        pack_shared_lanes(pass, (Item){group_lane, group_lane + group_lanes, -1, item.workspace});
        next_group = get_lanes(pass->shared, pass->first_lane + group_lane + group_lanes,
                               group_lanes, pass->k, depth);
    }
    bool is_a_shared = pass->shared.is_a;
    int64_t step = is_a_shared ? STRIP_COLUMNS : GROUP_ROWS;
    int64_t part_count = round_up(block_lanes, step) / step;
    Prefetches queue;
#ifdef USE_AMX
    if (pass->format == INT8) CONFIGURE_TILES();
#endif
    FOR(part, part_count) {
        Epilogue e = pass->epilogue;
        int64_t lane = block_lane + part * step, lanes = MIN(step, block_lanes - part * step);
        int64_t shared_lane = pass->first_lane + group_lane;
        Region region = is_a_shared ? (Region){e.output, shared_lane, group_lanes, lane, lanes}
                                    : (Region){e.output, lane, lanes, shared_lane, group_lanes};
        if (pass->is_lower)
            region.columns = MIN(region.columns, region.row + region.rows - region.column);
        if (region.columns <= 0) continue;
        queue.next = queue.count = 0;
        queue_prefetches(&queue, region);
        region.matrix = e.gelu.data ? e.gelu : e.addend;
        if (region.matrix.data != e.output.data) queue_prefetches(&queue, region);
        queue_prefetches(&queue, get_part(next_group, part, part_count));
        queue_prefetches(&queue, get_part(next_block, group * part_count + part,
                                          pass->group_count * part_count));
        FOR(chain, pass->chain_count) {
            Panels shared = get_chain(pass, pass->packed, pass->lane_count, chain);
            Region next_panels =
                get_packed_region(offset_panels(shared, next_lane, 0), pass->group_lanes);
            queue_prefetches(&queue, get_part(next_panels, part, part_count));
            Panels private = get_chain(pass, item.workspace, pass->block_lanes, chain);
            shared = offset_panels(shared, group_lane, 0);
            private = offset_panels(private, part * step, 0);
            int64_t k = pass->k + chain * pass->chain_depth;
            if (k) e.bias = (Matrix){0}, e.addend = e.output;
            multiply_chain(e, region, is_a_shared ? shared : private, is_a_shared ? private : shared,
                           MIN(pass->chain_depth, get_depth(pass->shared) - k), &queue);
        }
    }
#ifdef USE_AMX
    if (pass->format == INT8) RELEASE_TILES();
#endif
}

/* Returns the lanes of each of the fewest equal blocks of at most `limit` lanes. */
INLINE int64_t divide_lanes(int64_t lanes, int64_t limit) {
    limit = MAX(PADDING, limit / PADDING * PADDING);
    int64_t count = round_up(lanes, limit) / limit;
    return round_up(round_up(lanes, count) / count, PADDING);
}

KERNEL(multiply, "MmmBimmMB") {
    int64_t flags = arguments[4].integer;
    Epilogue e = {arguments[0].matrix, arguments[5].matrix, arguments[6].matrix,
                  arguments[7].matrix, flags & GELU_BACKWARD};
    Operand a = {arguments[1].matrix, !(flags & TRANSPOSE_A), true};
    Operand b = {arguments[2].matrix, flags & TRANSPOSE_B, false};
    int64_t rows = e.output.rows, columns = e.output.columns, depth = get_depth(a);
    Format format = get_format(b.matrix);
    if (flags & QUANTIZE) format = flags & HAS_7_BITS ? get_7_bit_format() : INT8;
    REQUIRE(rows > 0 && columns > 0 && depth > 0 && depth == get_depth(b));
    REQUIRE(rows == count_lanes(a) && columns == count_lanes(b));
    REQUIRE(b.matrix.is_bf16 || (!a.matrix.is_bf16 && format == FLOAT32));
    REQUIRE(!e.output.segments && !e.addend.segments && !e.gelu.segments);
    REQUIRE(!e.bias.data || has_shape(e.bias, 1, columns));
    REQUIRE(!e.addend.data || has_shape(e.addend, rows, columns));
    REQUIRE(!e.gelu.data || has_shape(e.gelu, rows, columns));

    Pass pass = {e, flags & SHARE_B ? b : a, flags & SHARE_B ? a : b, format};
    pass.is_lower = flags & IS_LOWER, pass.limit = flags & HAS_7_BITS ? 63 : 127;
    pass.chain_depth = e.output.is_bf16 || e.gelu.data ? depth : MIN(depth, DEPTH_BLOCK);
    REQUIRE(!is_integer(format) || pass.chain_depth <= MAX_INT8_DEPTH);
    int64_t chain_count = round_up(depth, pass.chain_depth) / pass.chain_depth;
    bool has_small_chains = 2 * get_chain_bytes(&pass, MIN_BLOCK_LANES) <= BLOCK_BYTES;
    int64_t pass_chains = pass.chain_count = MIN(chain_count, has_small_chains ? 2 : 1);
    int64_t lane_bytes = pass_chains * get_chain_bytes(&pass, PADDING) / PADDING;
    int64_t private_lanes = count_lanes(pass.private), shared_lanes = count_lanes(pass.shared);
    int64_t thread_lanes = round_up(private_lanes / get_thread_count(), PADDING);
    pass.block_lanes = divide_lanes(
        private_lanes, MAX(MIN_BLOCK_LANES, MIN(BLOCK_BYTES / lane_bytes, thread_lanes)));
    pass.group_lanes = has_byte_pairs(format) ? 64 : GROUP_COLUMNS; /* Whole tiles. */
    if (pass.shared.is_a) pass.group_lanes = GROUP_ROWS;
    int64_t block_count = round_up(private_lanes, pass.block_lanes) / pass.block_lanes;

    Staging staging;
    char *workspace = arguments[3].data, *end = find_staging(&pass, workspace, &staging);
    int64_t free_bytes = arguments[3].size - (end - workspace);
    REQUIRE(free_bytes >= PADDING * lane_bytes);
    int64_t cache_stride = get_chain_bytes(&pass, shared_lanes);
    bool has_cache = chain_count * cache_stride <= arguments[8].size;
    int64_t pass_lanes =
        has_cache ? shared_lanes : divide_lanes(shared_lanes, free_bytes / lane_bytes);
    FOR_RANGE(chain, 0, chain_count, pass_chains)
        FOR_RANGE(lane, 0, shared_lanes, pass_lanes) {
            pass.k = chain * pass.chain_depth;
            pass.chain_count = MIN(pass_chains, chain_count - chain);
            pass.first_lane = lane, pass.lane_count = MIN(pass_lanes, shared_lanes - lane);
            pass.group_count = round_up(pass.lane_count, pass.group_lanes) / pass.group_lanes;
            pass.packed = has_cache ? (char *)arguments[8].data + chain * cache_stride : end;
            bool is_packed = has_cache && flags & IS_CACHED;
            pass.packs_groups = !is_packed && pass.shared.is_a && get_thread_count() == 1;
            if (!is_packed && !pass.packs_groups)
                run_loop((Loop){pack_shared_lanes, &pass, pass.lane_count,
                                get_piece_lanes(pass.shared), workspace, end - workspace});
            Loop loop = {multiply_group, &pass, block_count * pass.group_count, 1, workspace,
                         end - workspace};
            if (pass.packs_groups) run_loop_serially(loop);
            else run_loop(loop);
        }
    RETURN(0);
}
