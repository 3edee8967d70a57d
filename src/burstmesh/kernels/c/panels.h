/* Packed operands, and the register tile that multiplies them.
 *
 * A product is output[i][j] = sum over k of a[i][k] * b[j][k]. Both operands are packed alike:
 * a panel holds LANES values of i or j in the lanes of its vectors, and has one vector for each k.
 * With VDPBF16PS, a vector holds two consecutive k instead.
 *
 * Each output is one chain of fused multiply-adds over k = 1, 0, 3, 2, ..., which is the order of
 * VDPBF16PS. That instruction flushes subnormal values, and an FMA does not. So mixed precision
 * zeroes inputs below 2^-56: every sum is then a multiple of 2^-126, and none is subnormal.
 */
enum { TILE_ROWS = LANES == 16 ? 8 : 4, TILE_VECTORS = 3 };
enum { PADDING = 32 }; /* Packed operands have room for a multiple of this in both dimensions. */

typedef struct {
    Floats *data;
    int64_t stride; /* The number of vectors from one panel to the next. */
    bool is_mixed;
} Panels;

INLINE bool is_paired(bool is_mixed) {
#ifdef __AVX512BF16__
    return is_mixed;
#else
    return false;
#endif
}

/* Takes `size` bytes from the start of `*memory`. */
INLINE void *take_bytes(char **memory, int64_t size) { return (*memory += size) - size; }

static Panels take_panels(char **memory, int64_t width, int64_t depth, bool is_mixed) {
    int64_t stride = round_up(depth, PADDING) >> is_paired(is_mixed);
    return (Panels){take_bytes(memory, round_up(width, PADDING) * stride * 4), stride, is_mixed};
}

INLINE Panels offset_panels(Panels panels, int64_t lane, int64_t depth) {
    panels.data += lane / LANES * panels.stride + (depth >> is_paired(panels.is_mixed));
    return panels;
}

/* A rectangle of a matrix. */
typedef struct {
    Matrix matrix;
    int64_t row, rows, column, columns;
} Region;

INLINE Floats flush_small_values(Words bf16_pairs) {
    typedef int16_t Shorts __attribute__((vector_size(4 * LANES)));
    Shorts values = (Shorts)bf16_pairs;
    return (Floats)(values & ((values & 0x7fff) >= (127 - 56) << 7));
}

#ifdef __clang__
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Words){__VA_ARGS__})
#endif
#define ZIP_4(i) i, i + LANES, i + 1, i + 1 + LANES
#define ZIP_8(i) ZIP_4(i), ZIP_4(i + 2)
#define ZIP_16(i) ZIP_8(i), ZIP_8(i + 4)
#define ZIP(i) JOIN(ZIP_, LANES)(i)

INLINE void store_transposed(Floats *output, Floats vectors[LANES]) {
    UNROLL for (int round = 0; round < __builtin_ctz(LANES); round++) {
        Floats zipped[LANES];
        UNROLL FOR(index, LANES / 2) {
            zipped[2 * index] = SHUFFLE(vectors[index], vectors[index + LANES / 2], ZIP(0));
            zipped[2 * index + 1] = SHUFFLE(vectors[index], vectors[index + LANES / 2], ZIP(LANES / 2));
        }
        UNROLL FOR(index, LANES) vectors[index] = zipped[index];
    }
    UNROLL FOR(index, LANES) output[index] = vectors[index];
}

/* Packs LANES rows of 2 * LANES values. */
INLINE void pack_block(Panels output, const char *source, int64_t stride, bool is_bf16,
                       bool is_mixed, bool rows_are_lanes) {
    Floats vectors[LANES];
#ifdef __AVX512BF16__
    if (is_mixed) {
        UNROLL FOR(row, LANES) {
            const Floats *values = (const Floats *)(source + row * stride);
            vectors[row] = flush_small_values(
                is_bf16 ? (Words)values[0] : (Words)_mm512_cvtne2ps_pbh(values[1], values[0]));
        }
        if (rows_are_lanes) return store_transposed(output.data, vectors);
        typedef uint16_t Shorts __attribute__((vector_size(64)));
        Shorts indices = (Shorts)((Words){0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} * 0x10001 + (32 << 16));
        UNROLL FOR(pair, LANES / 2) UNROLL FOR(half, 2)
            output.data[half * output.stride + pair] = (Floats)_mm512_permutex2var_epi16(
                (__m512i)vectors[2 * pair], (__m512i)(indices + (uint16_t)(half * LANES)), (__m512i)vectors[2 * pair + 1]);
        return;
    }
#endif
    FOR(half, 2) {
        UNROLL FOR(row, LANES) {
            const char *address = source + row * stride + half * LANES * get_item_size(is_bf16);
            Floats values = load_vector(address, is_bf16);
            if (is_mixed) values = flush_small_values((Words)(is_bf16 ? values : round_floats(values)));
            vectors[row] = values;
        }
        if (rows_are_lanes) store_transposed(output.data + half * LANES, vectors);
        else UNROLL FOR(row, LANES) output.data[half * output.stride + row] = vectors[row];
    }
}

INLINE void pack_region(Panels output, const Region *region, bool is_bf16, bool is_mixed, bool rows_are_lanes) {
    int64_t item_size = get_item_size(is_bf16), stride = region->matrix.stride;
    FOR_VECTORS(row, region->rows) {
        int64_t row_count = MIN(LANES, region->rows - row), first_row = region->row + row;
        const char *first = get_row(region->matrix, first_row).data;
        bool is_regular = row_count == LANES &&
            get_row(region->matrix, first_row + LANES - 1).data == first + (LANES - 1) * stride;
        FOR_RANGE(column, 0, region->columns, 2 * LANES) {
            int64_t offset = (region->column + column) * item_size, block_stride = stride;
            const char *source = first + offset;
            Floats padded[LANES][2];
            if (!LIKELY(is_regular && column + 2 * LANES <= region->columns)) {
                source = memset(padded, 0, sizeof padded), block_stride = sizeof padded[0];
                FOR(index, row_count)
                    memcpy(padded[index], get_row(region->matrix, first_row + index).data + offset,
                           MIN(2 * LANES, region->columns - column) * item_size);
            }
            Panels block = rows_are_lanes ? offset_panels(output, row, column) : offset_panels(output, column, row);
            pack_block(block, source, block_stride, is_bf16, is_mixed, rows_are_lanes);
        }
    }
}

/* Packs `region`, padded with zeros. Its rows become lanes, or else its columns do. */
static void pack(Panels output, Region region, bool rows_are_lanes) {
    if (region.matrix.is_bf16) pack_region(output, &region, true, true, rows_are_lanes);
    else if (output.is_mixed) pack_region(output, &region, false, true, rows_are_lanes);
    else pack_region(output, &region, false, false, rows_are_lanes);
}

/* Cache lines that are needed soon. The tile's inner loop prefetches them at a steady rate. */
enum { MAX_PREFETCHES = 2048 };
typedef struct {
    int64_t next, count;
    const char *lines[MAX_PREFETCHES + 8];
} Prefetches;

INLINE void queue_prefetches(Prefetches *queue, Region region) {
    if (!region.matrix.data || region.rows <= 0 || region.columns <= 0) return;
    typedef uint64_t Addresses __attribute__((vector_size(64), aligned(8)));
    Addresses offsets = (Addresses){0, 1, 2, 3, 4, 5, 6, 7} * region.matrix.stride;
    int64_t item_size = get_item_size(region.matrix.is_bf16), count = queue->count;
    FOR_RANGE(row, 0, region.rows, 8) { /* Eight rows may span two segments; that only costs time. */
        uintptr_t first = (uintptr_t)get_row(region.matrix, region.row + row).data + region.column * item_size;
        FOR_RANGE(line, first & -64, first + region.columns * item_size, 64) {
            *(Addresses *)&queue->lines[count] = line + offsets;
            count = MIN(count + MIN(8, region.rows - row), MAX_PREFETCHES);
        }
    }
    queue->count = count;
}

INLINE Floats multiply_add(Floats sum, const float *a, Floats b, bool is_mixed) {
#ifdef __AVX512BF16__
    if (is_mixed) return _mm512_dpbf16_ps(sum, (__m512bh)broadcast(*a), (__m512bh)b);
#endif
#if defined(X86)
    return X86(fmadd_ps)(broadcast(*a), b, sum);
#elif defined(USE_NEON)
    return vfmaq_n_f32(sum, b, *a);
#else
    if (is_mixed) return sum + *a * b; /* A product of two bf16 values is exact. */
    FOR(lane, LANES) sum[lane] = __builtin_fmaf(*a, b[lane], sum[lane]);
    return sum;
#endif
}

typedef struct {
    Matrix output; /* Float32, with room for whole panels. */
    bool accumulates;
    Panels a, b;
    int64_t depth;
    Prefetches *prefetches;
} Product;

INLINE void multiply_tile(const Product *product, int64_t row, int64_t column, int vector_count, bool is_mixed) {
    Floats sums[TILE_ROWS][TILE_VECTORS];
    UNROLL FOR(i, TILE_ROWS) UNROLL FOR(j, vector_count) sums[i][j] = (Floats){0};
    int64_t b_stride = product->b.stride;
    const float *a = (float *)offset_panels(product->a, row, 0).data + row % LANES;
    const Floats *b = offset_panels(product->b, column, 0).data;
    Prefetches *queue = product->prefetches;
    int64_t next = queue->next, count = queue->count;
    FOR_RANGE(k, 0, round_up(product->depth, 4) >> is_paired(is_mixed), 2) {
        if (next < count) __builtin_prefetch(queue->lines[next++], 0, 2);
        UNROLL FOR(step, 2) {
            int64_t index = k + (is_paired(is_mixed) ? step : 1 - step);
            UNROLL FOR(i, TILE_ROWS) UNROLL FOR(j, vector_count)
                sums[i][j] = multiply_add(sums[i][j], &a[index * LANES + i], b[j * b_stride + index], is_mixed);
        }
    }
    queue->next = next;
    int64_t stride = product->output.stride;
    char *output = product->output.data + row * stride + column * 4;
    if (product->accumulates)
        UNROLL FOR(i, TILE_ROWS) UNROLL FOR(j, vector_count) sums[i][j] += ((Floats *)(output + i * stride))[j];
    UNROLL FOR(i, TILE_ROWS) UNROLL FOR(j, vector_count) ((Floats *)(output + i * stride))[j] = sums[i][j];
}

INLINE void multiply_tiles(const Product *product, bool is_mixed) {
    int64_t remaining = round_up(product->output.columns, LANES) / LANES, column = 0;
    while (remaining) {
        int vector_count = MIN(remaining == 4 ? 2 : remaining, TILE_VECTORS);
        UNROLL for (int count = 1; count <= TILE_VECTORS; count++) /* Makes `count` a constant. */
            if (count == vector_count)
                FOR_RANGE(row, 0, product->output.rows, TILE_ROWS) multiply_tile(product, row, column, count, is_mixed);
        remaining -= vector_count, column += vector_count * LANES;
    }
}

__attribute__((noinline)) static void multiply_panels(const Product *product) {
    if (product->a.is_mixed) multiply_tiles(product, true);
    else multiply_tiles(product, false);
}
