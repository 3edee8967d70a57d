/* Vector access to the rows of a matrix, and the elementary functions.
 *
 * Everything here is built from correctly rounded operations in a fixed order, so
 * every instruction set returns the same bits.
 */
typedef int32_t Masks __attribute__((vector_size(4 * LANES), aligned(1)));
typedef int16_t Shorts __attribute__((vector_size(4 * LANES), aligned(1)));
typedef uint16_t Halves __attribute__((vector_size(2 * LANES), aligned(1)));

#ifdef __AVX512F__
#define X86(name) _mm512_##name
typedef __m256i X86Halves;
typedef __m512i X86Words;
#elif LANES == 8
#define X86(name) _mm256_##name
typedef __m128i X86Halves;
typedef __m256i X86Words;
#endif

#define NOINLINE static __attribute__((noinline))
#define LIKELY(condition) __builtin_expect(!!(condition), 1)
#define FOR_RANGE(index, first, end, step) \
    for (int64_t index = (first), index##_end = (end); index < index##_end; index += (step))
#define FOR(index, count) FOR_RANGE(index, 0, count, 1)
#define FOR_VECTORS(index, count) FOR_RANGE(index, 0, count, LANES)
#define UNROLL _Pragma("GCC unroll 16")

static const int32_t INDICES[16] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
#define LANE_INDICES (*(const Masks *)INDICES)

static const float LOG2_E = 1.44269504088896341f;

INLINE int64_t round_up(int64_t value, int64_t step) { return (value + step - 1) / step * step; }
INLINE Floats broadcast(float value) { return value - (Floats){0}; }

INLINE Floats blend(Masks mask, Floats if_true, Floats if_false) {
    return (Floats)((mask & (Masks)if_true) | (~mask & (Masks)if_false));
}

/* Returns the mask of the lanes whose index is less than `count`. */
INLINE Masks mask_first_lanes(int32_t count) { return LANE_INDICES < count; }
INLINE Floats keep_first_lanes(int32_t count, Floats values) {
    return (Floats)(mask_first_lanes(count) & (Masks)values);
}

/* Returns a * b + c with one rounding. C defines fmaf's result exactly, unlike that of expf. */
INLINE Floats multiply_add(Floats a, Floats b, Floats c) {
#if defined(X86)
    return X86(fmadd_ps)(a, b, c);
#elif defined(USE_NEON)
    return vfmaq_f32(c, a, b);
#else
    FOR(lane, LANES) c[lane] = __builtin_fmaf(a[lane], b[lane], c[lane]);
    return c;
#endif
}

/* Both return `b` if either argument is NaN. */
#ifdef X86
INLINE Floats get_maximum(Floats a, Floats b) { return X86(max_ps)(a, b); }
INLINE Floats get_minimum(Floats a, Floats b) { return X86(min_ps)(a, b); }
INLINE Words widen(Halves halves) { return (Words)X86(cvtepu16_epi32)((X86Halves)halves); }
#else
INLINE Floats get_maximum(Floats a, Floats b) { return blend(a > b, a, b); }
INLINE Floats get_minimum(Floats a, Floats b) { return blend(a < b, a, b); }
INLINE Words widen(Halves halves) { return CONVERT(halves, Words); }
#endif

/* Rounds to bf16 as VCVTNEPS2BF16 does: to nearest even, and subnormal values to zero. */
INLINE Floats round_floats(Floats values) {
    Words bits = (Words)values;
    Masks magnitude = (Masks)(bits & 0x7fffffff);
    Words rounded = (bits + 0x7fff + (bits >> 16 & 1)) & 0xffff0000;
    rounded |= (Words)(magnitude > 0x7f800000) & 0x7fc00000;
    return (Floats)(rounded & ((Words)(magnitude >= 0x00800000) | 0x80000000));
}

INLINE Halves narrow(Floats values) {
#ifdef USE_BF16
    return (Halves)convert_to_bf16(values);
#elif LANES == 8
    __m256i words = (__m256i)((Words)round_floats(values) >> 16);
    return (Halves)_mm_packus_epi32(_mm256_castsi256_si128(words),
                                    _mm256_extracti128_si256(words, 1));
#else
    return CONVERT((Words)round_floats(values) >> 16, Halves);
#endif
}

typedef struct {
    char *data;
    int64_t size;
    bool is_bf16;
} Row;

INLINE int64_t get_item_size(bool is_bf16) { return is_bf16 ? 2 : 4; }
INLINE bool has_shape(Matrix m, int64_t rows, int64_t columns) {
    return m.rows == rows && m.columns == columns;
}

INLINE Row get_row(Matrix matrix, uint32_t index) {
    if (matrix.segments) {
        matrix.data = matrix.segments[index / matrix.segment_rows].buf;
        index %= matrix.segment_rows;
    }
    return (Row){matrix.data + index * matrix.stride, matrix.columns, matrix.is_bf16};
}

INLINE Row slice_row(Row row, int64_t column, int64_t size) {
    return (Row){row.data + column * get_item_size(row.is_bf16), size, row.is_bf16};
}

/* Requests the values at `column` of the row `offset` bytes after `row`. The processor does not
 * prefetch across pages. */
INLINE void prefetch_below(Row row, int64_t column, int64_t offset) {
    uintptr_t address = (uintptr_t)row.data + column * get_item_size(row.is_bf16);
    __builtin_prefetch((const char *)(address + offset), 0, 2);
}

INLINE Floats load_vector(const char *address, bool is_bf16) {
    return is_bf16 ? (Floats)(widen(*(Halves *)address) << 16) : *(Floats *)address;
}

INLINE void store_vector(char *address, bool is_bf16, Floats values) {
    if (is_bf16) *(Halves *)address = narrow(values);
    else *(Floats *)address = values;
}

NOINLINE Floats load_tail(char *address, bool is_bf16, int count) {
    char padded[sizeof(Floats)] = {0};
    return load_vector(memcpy(padded, address, count * get_item_size(is_bf16)), is_bf16);
}

NOINLINE void store_tail(char *address, bool is_bf16, int count, Floats values) {
    char padded[sizeof(Floats)];
    store_vector(padded, is_bf16, values);
    memcpy(address, padded, count * get_item_size(is_bf16));
}

/* Loads LANES values from `column` on. Those past the end of the row are zero. */
INLINE Floats load(Row row, int64_t column) {
    char *address = row.data + column * get_item_size(row.is_bf16);
    if (LIKELY(column + LANES <= row.size)) return load_vector(address, row.is_bf16);
    return load_tail(address, row.is_bf16, row.size - column);
}

INLINE void store(Row row, int64_t column, Floats values) {
    char *address = row.data + column * get_item_size(row.is_bf16);
    if (LIKELY(column + LANES <= row.size)) store_vector(address, row.is_bf16, values);
    else store_tail(address, row.is_bf16, row.size - column, values);
}

/* Loads like `load`, with `padding` past the end of the row. */
INLINE Floats load_padded(Row row, int64_t column, float padding) {
    if (LIKELY(column + LANES <= row.size)) return load(row, column);
    return blend(mask_first_lanes(row.size - column), load(row, column), broadcast(padding));
}

/* A sum along a row. It has 16 partial sums on every instruction set. */
typedef union {
    Floats vectors[16 / LANES];
    float values[16];
} RowSum;

INLINE void add_to_sum(RowSum *sum, uint64_t column, Floats values) {
    sum->vectors[column / LANES % (16 / LANES)] += values;
}

INLINE float finish_sum(RowSum sum) {
    float quarters[4], *v = sum.values;
    FOR(index, 4) quarters[index] = (v[index] + v[index + 8]) + (v[index + 4] + v[index + 12]);
    return (quarters[0] + quarters[2]) + (quarters[1] + quarters[3]);
}

/* Returns 2^x for x <= 127, within 3 ulp. The floor of 2^-64 avoids slow subnormal products. */
INLINE Floats compute_exp2(Floats x) {
    x = get_maximum(broadcast(-64), x);
    const float offset = 0x1.8p23f + 127; /* Leaves the biased exponent in the lowest bits. */
    Floats shifted = x + offset, f = x - (shifted - offset);
    const float coefficients[] = {0.00967151299f, 0.0555073358f, 0.240222424f, 0.693147004f, 1};
    Floats power = broadcast(0.00132647273f); /* A minimax fit on [-0.5, 0.5]. */
    FOR(index, 5) power = multiply_add(power, f, broadcast(coefficients[index]));
    return power * (Floats)((Words)shifted << 23);
}

/* Returns log2(x) for a normal x > 0, from the series of atanh. */
INLINE double compute_log2(float x) {
    uint32_t bits = get_bits(x);
    double mantissa = get_float((bits & 0x7fffff) | 0x3f800000), series = 0;
    double z = (mantissa - 1) / (mantissa + 1);
    for (int power = 17; power > 0; power -= 2) series = series * (z * z) + 1.0 / power;
    return x != x ? x : (int)(bits >> 23) - 127 + 2 * 1.44269504088896341 * z * series;
}

/* Returns 1 / (1 + 2^x), which is the sigmoid of -x / LOG2_E. */
INLINE Floats compute_logistic(Floats x) {
    return 1 / (1 + compute_exp2(get_minimum(broadcast(64), x)));
}

/* The tanh approximation of GELU, using (1 + tanh(u)) / 2 = sigmoid(2 u). */
INLINE Floats compute_gelu(Floats x, Floats *derivative) {
    const Floats linear = broadcast(1.5957691216057308f), cubic = 0.044715f * linear;
    Floats sigmoid = compute_logistic(x * multiply_add(x * x, cubic * -LOG2_E, linear * -LOG2_E));
    Floats gelu = x * sigmoid, slope = multiply_add(x * x, 3 * cubic, linear);
    *derivative = multiply_add(multiply_add(-gelu, sigmoid, gelu), slope, sigmoid);
    return gelu;
}
