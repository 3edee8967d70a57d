/* The matrix product, blocked for the caches, with the elementwise work that follows it.
 *
 * A block of `a` is packed once and stays in L2, while `b` passes by in strips. Whatever is packed
 * or written next is prefetched meanwhile, so weights and saved activations may come from DRAM.
 */
enum { BLOCK_BYTES = 512 << 10, STRIP_COLUMNS = 96, GROUP_ROWS = 32 }; /* These change no bit. */
enum { DEPTH_BLOCK = 512 }; /* Part of the numerics: a float32 output sums chains of this length. */
enum { TRANSPOSE_A = 1, TRANSPOSE_B = 2, GELU_BACKWARD = 4, QUANTIZE = 8 };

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

/* One operand, over the current range of depths. */
typedef struct {
    Matrix matrix;
    bool rows_are_lanes;
    int64_t k, depth;
    bool is_a;
    Staging staging;
} Operand;

/* Returns the region of up to `count` output indices from `first` on. */
INLINE Region get_lanes(Operand x, int64_t first, int64_t count) {
    if (x.rows_are_lanes)
        return (Region){x.matrix, first, MIN(count, x.matrix.rows - first), x.k,
                        MIN(x.depth, x.matrix.columns - x.k)};
    return (Region){x.matrix, x.k, MIN(x.depth, x.matrix.rows - x.k), first,
                    MIN(count, x.matrix.columns - first)};
}

INLINE void pack_lanes(Panels output, Operand x, int64_t first, int64_t count) {
    Region region = get_lanes(x, first, count);
    if (output.format == INT8) pack_int8(output, region, x.rows_are_lanes, x.is_a, x.staging);
    else pack(output, region, x.rows_are_lanes);
}

/* Computes the output `region`, a strip's part of one block of rows. */
INLINE void multiply_strip(Epilogue e, Region region, Operand a, Panels a_block, Panels b_strip,
                           Region next_strip) {
    float sums[GROUP_ROWS][STRIP_COLUMNS] __attribute__((aligned(64)));
    Prefetches queue;
    bool is_plain = !e.output.is_bf16 && !e.bias.data && !e.gelu.data &&
                    (!e.addend.data || e.addend.data == e.output.data);
    int64_t next_end = next_strip.row + next_strip.rows;
    int64_t share = next_strip.rows * GROUP_ROWS / region.rows + 1;
    FOR_RANGE(offset, 0, region.rows, GROUP_ROWS) {
        int64_t row = region.row + offset, rows = MIN(GROUP_ROWS, region.rows - offset);
        Panels a_group = offset_panels(a_block, offset, 0);
        queue.next = queue.count = 0;
        Region group = {e.output, row, rows, region.column, region.columns};
        queue_prefetches(&queue, group);
        group.matrix = e.gelu.data ? e.gelu : e.addend;
        if (group.matrix.data != e.output.data) queue_prefetches(&queue, group);
        if (region.column == 0) {
            pack_lanes(a_group, a, row, rows);
            queue_prefetches(&queue, get_lanes(a, row + rows, GROUP_ROWS));
        }
        next_strip.rows = MIN(share, next_end - next_strip.row);
        queue_prefetches(&queue, next_strip);
        next_strip.row += share;
        Matrix tile = {rows, region.columns, sizeof sums[0], false, (char *)sums};
        bool is_direct = is_plain && rows % TILE_ROWS == 0 && region.columns % LANES == 0;
        if (is_direct) tile.stride = e.output.stride;
        if (is_direct) tile.data = get_row(e.output, row).data + region.column * 4;
        multiply_panels(tile, is_direct && e.addend.data ? ADD : OVERWRITE, a_group, b_strip,
                        a.depth, &queue);
        if (!is_direct) finish_sums(e, tile, row, region.column);
    }
}

KERNEL(multiply, "MmmBimmM") {
    int64_t flags = arguments[4].integer;
    Epilogue e = {arguments[0].matrix, arguments[5].matrix, arguments[6].matrix,
                  arguments[7].matrix, flags & GELU_BACKWARD};
    Operand a = {arguments[1].matrix, !(flags & TRANSPOSE_A), .is_a = true};
    Operand b = {arguments[2].matrix, flags & TRANSPOSE_B};
    int64_t rows = e.output.rows, columns = e.output.columns;
    int64_t depth = a.rows_are_lanes ? a.matrix.columns : a.matrix.rows;
    Format format = flags & QUANTIZE ? INT8 : get_format(b.matrix);
    REQUIRE(depth > 0 && rows == (a.rows_are_lanes ? a.matrix.rows : a.matrix.columns));
    REQUIRE(b.rows_are_lanes ? has_shape(b.matrix, columns, depth)
                             : has_shape(b.matrix, depth, columns));
    REQUIRE(b.matrix.is_bf16 || (!a.matrix.is_bf16 && format == FLOAT32));
    REQUIRE(!e.output.segments && !e.addend.segments && !e.gelu.segments);
    REQUIRE(!e.bias.data || has_shape(e.bias, 1, columns));
    REQUIRE(!e.addend.data || has_shape(e.addend, rows, columns));
    REQUIRE(!e.gelu.data || has_shape(e.gelu, rows, columns));

    int64_t depth_block = e.output.is_bf16 || e.gelu.data ? depth : MIN(depth, DEPTH_BLOCK);
    REQUIRE(format != INT8 || depth_block <= MAX_INT8_DEPTH);
    int64_t row_bytes = get_panel_size(depth_block, format) * 4;
    int64_t row_block = round_up(MAX(1, BLOCK_BYTES / row_bytes), GROUP_ROWS);
    char *memory = arguments[3].data;
    Panels a_block = take_panels(&memory, MIN(row_block, rows), depth_block, format);
    Panels b_strip = take_panels(&memory, STRIP_COLUMNS, depth_block, format);
    if (format == INT8) a.staging = b.staging = take_staging(&memory, depth_block);
    REQUIRE(fits_workspace(memory, arguments[3]));
    FOR_RANGE(k, 0, depth, depth_block) {
        a.k = b.k = k, a.depth = b.depth = MIN(depth_block, depth - k);
        FOR_RANGE(row, 0, rows, row_block)
            FOR_RANGE(column, 0, columns, STRIP_COLUMNS) {
                Region region = {e.output, row, MIN(row_block, rows - row), column,
                                 MIN(STRIP_COLUMNS, columns - column)};
                pack_lanes(b_strip, b, column, STRIP_COLUMNS);
                Operand next = b;
                int64_t next_column = column + STRIP_COLUMNS < columns ? column + STRIP_COLUMNS : 0;
                if (!next_column && row + row_block >= rows) next.k += depth_block;
                multiply_strip(e, region, a, a_block, b_strip,
                               get_lanes(next, next_column, STRIP_COLUMNS));
            }
        e.bias = (Matrix){0}, e.addend = e.output;
    }
    RETURN(0);
}
