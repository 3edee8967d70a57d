/* The matrix product, blocked for the caches, with the elementwise work that follows it.
 *
 * A block of `a` is packed once and stays in L2, while `b` passes by in strips. Whatever is packed
 * or written next is prefetched meanwhile, so weights and saved activations may come from DRAM.
 */
#ifndef DEPTH_BLOCK
#define DEPTH_BLOCK 512 /* Part of the numerics: a float32 output sums chains of this length. */
#endif
#ifndef BLOCK_BYTES
#define BLOCK_BYTES (512 << 10)
#endif
#ifndef STRIP_COLUMNS
#define STRIP_COLUMNS (32 * TILE_VECTORS)
#endif
#ifndef DIRECT
#define DIRECT 1
#endif
#ifndef GROUP_ROWS
#define GROUP_ROWS 32
#endif

enum { TRANSPOSE_A = 1, TRANSPOSE_B = 2, APPLY_GELU = 4 };

typedef struct {
    Matrix output, bias, addend, factor;
    bool applies_gelu;
} Epilogue;

/* Returns the part of an operand with the given output indices and depths. */
INLINE Region get_operand_region(Matrix matrix, bool rows_are_lanes, int64_t lane, int64_t lanes,
                                 int64_t depth, int64_t depths) {
    if (rows_are_lanes) return (Region){matrix, lane, lanes, depth, depths};
    return (Region){matrix, depth, depths, lane, lanes};
}

INLINE void finish_rows(Epilogue e, Matrix sums, int64_t first_row, int64_t first_column) {
    Row bias = get_row(e.bias, 0);
    FOR(row, sums.rows) {
        Row output = get_row(e.output, first_row + row);
        Row addend = get_row(e.addend, first_row + row), factor = get_row(e.factor, first_row + row);
        FOR_VECTORS(index, sums.columns) {
            int64_t column = first_column + index;
            Floats values = *(Floats *)(sums.data + row * sums.stride + index * 4), derivative;
            if (bias.size) values += load(bias, column);
            if (addend.size) values += load(addend, column);
            if (e.applies_gelu) {
                values = compute_gelu(values, &derivative);
                store(factor, column, derivative);
            } else if (factor.size) {
                values *= load(factor, column);
            }
            store(output, column, values);
        }
    }
}

/* Returns `matrix` with constant fields, which lets the compiler drop the checks of each access. */
INLINE Matrix assume_simple(Matrix matrix, bool is_bf16) {
    return (Matrix){matrix.rows, matrix.data ? INT64_MAX : 0, matrix.stride, is_bf16, matrix.data};
}

__attribute__((noinline))
static void finish_sums(const Epilogue *epilogue, Matrix sums, int64_t row, int64_t column) {
    Epilogue e = *epilogue, simple = {.bias = assume_simple(e.bias, false)};
    if (sums.columns % LANES || e.output.segments || e.addend.segments || e.factor.segments || e.bias.is_bf16) {
        finish_rows(e, sums, row, column);
    } else if (e.output.is_bf16 && !e.addend.data && (e.factor.is_bf16 || !e.factor.data)) {
        simple.output = assume_simple(e.output, true), simple.factor = assume_simple(e.factor, true);
        simple.applies_gelu = e.applies_gelu;
        finish_rows(simple, sums, row, column);
    } else if (!e.output.is_bf16 && !e.addend.is_bf16 && !e.factor.data) {
        simple.output = assume_simple(e.output, false), simple.addend = assume_simple(e.addend, false);
        finish_rows(simple, sums, row, column);
    } else finish_rows(e, sums, row, column);
}

KERNEL(multiply, "MmmBimmM") {
    Matrix output = arguments[0].matrix, a = arguments[1].matrix, b = arguments[2].matrix;
    int64_t flags = arguments[4].integer, rows = output.rows, columns = output.columns;
    Epilogue epilogue = {output, arguments[5].matrix, arguments[6].matrix, arguments[7].matrix, flags & APPLY_GELU};
    bool a_rows_are_lanes = !(flags & TRANSPOSE_A), b_rows_are_lanes = flags & TRANSPOSE_B;
    int64_t depth = a_rows_are_lanes ? a.columns : a.rows;
    REQUIRE(depth > 0 && rows == (a_rows_are_lanes ? a.rows : a.columns));
    REQUIRE(b_rows_are_lanes ? has_shape(b, columns, depth) : has_shape(b, depth, columns));
    REQUIRE(b.is_bf16 || !a.is_bf16);
    REQUIRE(!epilogue.bias.data || has_shape(epilogue.bias, 1, columns));
    REQUIRE(!epilogue.addend.data || has_shape(epilogue.addend, rows, columns));
    REQUIRE(epilogue.factor.data ? has_shape(epilogue.factor, rows, columns) : !epilogue.applies_gelu);

    int64_t depth_block = output.is_bf16 || epilogue.factor.data ? depth : MIN(depth, DEPTH_BLOCK);
    int64_t lane_bytes = round_up(depth_block, PADDING) * 4 >> is_paired(b.is_bf16);
    int64_t row_block = MIN(round_up(BLOCK_BYTES / lane_bytes + !(BLOCK_BYTES / lane_bytes), GROUP_ROWS), rows);
    char *memory = arguments[3].data;
    Panels a_block = take_panels(&memory, row_block, depth_block, b.is_bf16);
    Panels b_strip = take_panels(&memory, MIN(STRIP_COLUMNS, columns), depth_block, b.is_bf16);
    REQUIRE(memory - (char *)arguments[3].data <= arguments[3].size);
    float sums[GROUP_ROWS][STRIP_COLUMNS] __attribute__((aligned(64)));
    Prefetches queue;

    FOR_RANGE(k, 0, depth, depth_block) {
        int64_t depths = MIN(depth_block, depth - k);
        bool is_plain = !output.is_bf16 && !output.segments && !epilogue.bias.data && !epilogue.factor.data &&
            (!epilogue.addend.data || epilogue.addend.data == output.data);
        FOR_RANGE(first_row, 0, rows, row_block) FOR_RANGE(column, 0, columns, STRIP_COLUMNS) {
            int64_t end_row = MIN(first_row + row_block, rows), width = MIN(STRIP_COLUMNS, columns - column);
            pack(b_strip, get_operand_region(b, b_rows_are_lanes, column, width, k, depths), b_rows_are_lanes);
            int64_t next_column = column + width < columns ? column + width : 0;
            int64_t next_k = next_column || end_row < rows ? k : k + depths;
            Region next_strip = get_operand_region(b, b_rows_are_lanes, next_column,
                MIN(STRIP_COLUMNS, columns - next_column), next_k, MIN(depth_block, depth - next_k));
            int64_t share = next_strip.rows * GROUP_ROWS / (end_row - first_row) + 1;
            FOR_RANGE(row, first_row, end_row, GROUP_ROWS) {
                int64_t height = MIN(GROUP_ROWS, end_row - row);
                Panels a_group = offset_panels(a_block, row - first_row, 0);
                queue.next = queue.count = 0;
                queue_prefetches(&queue, (Region){output, row, height, column, width});
                if (epilogue.addend.data != output.data)
                    queue_prefetches(&queue, (Region){epilogue.addend, row, height, column, width});
                queue_prefetches(&queue, (Region){epilogue.factor, row, height, column, width});
                if (column == 0) {
                    pack(a_group, get_operand_region(a, a_rows_are_lanes, row, height, k, depths), a_rows_are_lanes);
                    Region next_group = get_operand_region(a, a_rows_are_lanes, row + height,
                        MIN(GROUP_ROWS, end_row - row - height), k, depths);
                    queue_prefetches(&queue, next_group);
                }
                Region part = next_strip;
                part.rows = MIN(share, next_strip.rows);
                next_strip.row += part.rows, next_strip.rows -= part.rows;
                queue_prefetches(&queue, part);
                Matrix tile = {height, width, sizeof sums[0], false, (char *)sums};
                bool is_direct = DIRECT && is_plain && height % TILE_ROWS == 0 && width % LANES == 0;
                if (is_direct) tile.stride = output.stride, tile.data = output.data + row * output.stride + column * 4;
                multiply_panels(&(Product){tile, is_direct && epilogue.addend.data, a_group, b_strip, depths, &queue});
                if (!is_direct) finish_sums(&epilogue, tile, row, column);
            }
        }
        epilogue.bias = (Matrix){0}, epilogue.addend = output;
    }
    RETURN(0);
}
