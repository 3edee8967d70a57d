/* Packed operands.
 *
 * A product is output[i][j] = sum over k of a[i][k] * b[j][k]. Both operands are packed alike:
 * a panel holds LANES values of i or j in the lanes of its vectors, and has one vector for each k.
 * Where an instruction multiplies 2 or 4 narrow values in each lane, a vector holds that many
 * consecutive k instead.
 */
enum { PADDING = 32 }; /* Packed operands have room for a multiple of this in both dimensions. */
enum { ROTATION_SIZE = 64 }; /* Part of the numerics of INT8: see quantize.h. */

/* INT7 has values up to 63. AVX2 and AMD's VNNI have a faster tile for pairs of their words. */
#if LANES == 8 || defined(USE_VNNI)
typedef enum { FLOAT32, BF16, INT8, INT7, FORMAT_COUNT } Format;
#else
typedef enum { FLOAT32, BF16, INT8, FORMAT_COUNT, INT7 = INT8 } Format;
#endif

INLINE bool is_integer(Format format) { return format >= INT8; }
INLINE bool has_byte_pairs(Format format) { return format > INT8; }

typedef struct {
    Floats *data;
    int64_t stride; /* The number of vectors from one panel to the next. */
    Format format;
} Panels;

INLINE Format get_format(Matrix matrix) { return matrix.is_bf16 ? BF16 : FLOAT32; }

INLINE Format get_7_bit_format(void) {
#ifdef USE_VNNI /* Intel's byte additions compete with VPDPBUSD for its two ports. */
    if (!__builtin_cpu_is("amd")) return INT8;
#endif
    return INT7;
}

/* Returns log2 of the number of depths in one vector. */
INLINE int get_depth_shift(Format format) {
#if defined(USE_BF16)
    return is_integer(format) ? 2 : format == BF16;
#elif defined(USE_VNNI) || defined(USE_NEON) || defined(USE_AMX)
    return is_integer(format) ? 2 : 0;
#else
    return is_integer(format) + has_byte_pairs(format);
#endif
}

INLINE bool is_paired(bool is_mixed) { return is_mixed && get_depth_shift(BF16); }

/* Returns the number of vectors in a panel. */
INLINE int64_t get_panel_size(int64_t depth, Format format) {
    if (!is_integer(format)) return round_up(depth, PADDING) >> get_depth_shift(format);
    return (round_up(depth, ROTATION_SIZE) >> get_depth_shift(format)) + 2 + has_byte_pairs(format);
}

/* Takes `size` bytes from the start of `*memory`. */
INLINE void *take_bytes(char **memory, int64_t size) { return (*memory += size) - size; }

/* Returns whether `workspace` holds all that was taken from it, up to `end`. */
INLINE bool fits_workspace(char *end, Argument workspace) {
    return end - (char *)workspace.data <= workspace.size;
}

static Panels take_panels(char **memory, int64_t width, int64_t depth, Format format) {
    int64_t stride = get_panel_size(depth, format);
    return (Panels){take_bytes(memory, round_up(width, PADDING) * stride * 4), stride, format};
}

INLINE Panels offset_panels(Panels panels, int64_t lane, int64_t depth) {
    panels.data += (uint64_t)lane / LANES * panels.stride;
    panels.data += depth >> get_depth_shift(panels.format);
    return panels;
}

/* A rectangle of a matrix. */
typedef struct {
    Matrix matrix;
    int64_t row, rows, column, columns;
} Region;

/* Cache lines that are needed soon. Loops that compute prefetch them at a steady rate. */
enum { MAX_PREFETCHES = 2048 };
typedef struct {
    int64_t next, count;
    _Alignas(64) const char *lines[MAX_PREFETCHES + 8];
} Prefetches;

/* Some addresses are wrong if eight rows span two segments, which only costs time. */
static void queue_prefetches(Prefetches *queue, Region region) {
    if (!region.matrix.data || region.rows <= 0 || region.columns <= 0) return;
    typedef uint64_t Addresses __attribute__((vector_size(64), aligned(8)));
    Addresses offsets = (Addresses){0, 1, 2, 3, 4, 5, 6, 7} * region.matrix.stride;
    int64_t item_size = get_item_size(region.matrix.is_bf16), count = queue->count;
    FOR_RANGE(row, 0, region.rows, 8) {
        uintptr_t first =
            (uintptr_t)get_row(region.matrix, region.row + row).data + region.column * item_size;
        FOR_RANGE(line, first & -64, first + region.columns * item_size, 64) {
            *(Addresses *)&queue->lines[count] = line + offsets;
            count = MIN(count + MIN(8, region.rows - row), MAX_PREFETCHES);
        }
    }
    queue->count = count;
}

/* Prefetches the next `count` lines of `queue`, if it has that many. */
INLINE void issue_prefetches(Prefetches *queue, int count) {
    if (queue->next + count > queue->count) return;
    UNROLL FOR(index, count) __builtin_prefetch(queue->lines[queue->next + index], 0, 2);
    queue->next += count;
}

INLINE Floats flush_small_values(Floats bf16_pairs) {
    Shorts values = (Shorts)bf16_pairs;
    return (Floats)(values & ((values & 0x7fff) >= (127 - 56) << 7));
}

#ifdef __clang__
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Words){__VA_ARGS__})
#endif
/* ZIP interleaves two vectors within each group of four lanes. UNZIP takes every other group. */
#define ZIP_4(i) i, i + LANES, i + 1, i + 1 + LANES
#define ZIP_8(i) ZIP_4(i), ZIP_4(i + 4)
#define ZIP_16(i) ZIP_8(i), ZIP_8(i + 8)
#define ZIP(i) JOIN(ZIP_, LANES)(i)
#define UNZIP_4(i) i, i + 1, i + 2, i + 3
#define UNZIP_8(i) UNZIP_4(i), UNZIP_4(i + 8)
#define UNZIP_16(i) UNZIP_8(i), UNZIP_8(i + 16)
#define UNZIP(i) JOIN(UNZIP_, LANES)(i)

/* Transposes each block of 4 x 4 values, and then the matrix of those blocks. */
INLINE void store_transposed(Floats *output, Floats vectors[LANES]) {
    UNROLL for (int round = 0; round < __builtin_ctz(LANES); round++) {
        Floats results[LANES];
        UNROLL FOR(pair, LANES / 2) {
            if (round < 2) {
                Floats *a = vectors + pair / 2 * 4 + pair % 2;
                results[2 * pair] = SHUFFLE(a[0], a[2], ZIP(0));
                results[2 * pair + 1] = SHUFFLE(a[0], a[2], ZIP(2));
            } else {
                Floats *a = vectors + pair / 4 * 8 + pair % 4;
                results[pair] = SHUFFLE(a[0], a[4], UNZIP(0));
                results[pair + LANES / 2] = SHUFFLE(a[0], a[4], UNZIP(4));
            }
        }
        UNROLL FOR(index, LANES) vectors[index] = results[index];
    }
    UNROLL FOR(index, LANES) output[index] = vectors[index];
}

/* Loads one vector of a panel: LANES values, or LANES pairs of them. */
INLINE Floats load_operand(const char *address, bool is_bf16, bool is_mixed) {
    const Floats *values = (const Floats *)address;
    if (!is_mixed) return *values;
#ifdef USE_BF16
    return flush_small_values(is_bf16 ? *values : convert_pair_to_bf16(*values, values[1]));
#else
    return flush_small_values(is_bf16 ? load_vector(address, true) : round_floats(*values));
#endif
}

/* Packs 2 * LANES lanes at two consecutive depths. */
INLINE void pack_depth_pair(Panels output, const char *even, const char *odd, bool is_bf16,
                            bool is_mixed) {
    UNROLL FOR(half, 2) {
        Floats *target = output.data + half * output.stride;
        int64_t offset = is_paired(is_mixed) ? 0 : half * LANES * get_item_size(is_bf16);
        Floats first = load_operand(even + offset, is_bf16, is_mixed);
        Floats second = load_operand(odd + offset, is_bf16, is_mixed);
#ifdef USE_BF16
        Masks indices = (LANE_INDICES + (int)half * LANES) * 0x10001 + (32 << 16);
        __m512i pairs =
            _mm512_permutex2var_epi16((__m512i)first, (__m512i)indices, (__m512i)second);
        if (is_mixed) first = (Floats)pairs;
#endif
        target[0] = first;
        if (!is_paired(is_mixed)) target[1] = second;
    }
}

/* Packs LANES rows of 2 * LANES values. */
INLINE void pack_block(Panels output, const char *source, int64_t stride, bool is_bf16,
                       bool is_mixed, bool rows_are_lanes) {
    if (!rows_are_lanes) {
        UNROLL FOR_RANGE(row, 0, LANES, 2)
            pack_depth_pair(offset_panels(output, 0, row), source + row * stride,
                            source + (row + 1) * stride, is_bf16, is_mixed);
        return;
    }
    FOR(half, is_paired(is_mixed) ? 1 : 2) {
        Floats vectors[LANES];
        const char *first = source + half * LANES * get_item_size(is_bf16);
        UNROLL FOR(row, LANES) vectors[row] = load_operand(first + row * stride, is_bf16, is_mixed);
        store_transposed(output.data + half * LANES, vectors);
    }
}

INLINE bool has_equal_strides(Matrix matrix, uint32_t row, uint32_t count) {
    return !matrix.segments || row % matrix.segment_rows + count <= matrix.segment_rows;
}

INLINE void pack_region(Panels output, Region region, bool is_bf16, bool is_mixed,
                        bool rows_are_lanes) {
    int64_t item_size = get_item_size(is_bf16), stride = region.matrix.stride;
    output.format = is_mixed ? BF16 : FLOAT32;
    FOR_VECTORS(row, region.rows) {
        int64_t row_count = MIN(LANES, region.rows - row), first_row = region.row + row;
        const char *first = get_row(region.matrix, first_row).data;
        bool is_regular = row_count == LANES && has_equal_strides(region.matrix, first_row, LANES);
        /* The processor does not prefetch across pages. */
        bool prefetches_rows = stride > 128 && row + PADDING < region.rows;
        FOR_RANGE(column, 0, region.columns, 2 * LANES) {
            int64_t offset = (region.column + column) * item_size, block_stride = stride;
            const char *source = first + offset;
            Floats padded[LANES][2];
            if (!LIKELY(is_regular && column + 2 * LANES <= region.columns)) {
                source = memset(padded, 0, sizeof padded), block_stride = sizeof padded[0];
                FOR(index, row_count)
                    memcpy(padded[index], get_row(region.matrix, first_row + index).data + offset,
                           MIN(2 * LANES, region.columns - column) * item_size);
            }
            uintptr_t next = (uintptr_t)first + offset + PADDING * stride;
            if (prefetches_rows) UNROLL FOR(index, LANES)
                FOR_RANGE(line, 0, 2 * LANES * item_size, 64)
                    __builtin_prefetch((const char *)(next + index * stride + line), 0, 2);
            Panels block = rows_are_lanes ? offset_panels(output, row, column)
                                          : offset_panels(output, column, row);
            pack_block(block, source, block_stride, is_bf16, is_mixed, rows_are_lanes);
        }
    }
}

/* Packs `region` as FLOAT32 or BF16, padded with zeros. Its rows or its columns become lanes. */
NOINLINE void pack(Panels output, Region region, bool rows_are_lanes) {
    if (region.matrix.is_bf16) pack_region(output, region, true, true, rows_are_lanes);
    else if (output.format == BF16) pack_region(output, region, false, true, rows_are_lanes);
    else pack_region(output, region, false, false, rows_are_lanes);
}
