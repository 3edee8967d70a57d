/* The codec, fixed point and AdamW. tests/support/numerics_oracle.py defines the same bits. */
#include "packed.h"

#define TERMS "bbbbbbbb" /* MAX_TERMS packed buffers */

/* The results of the kernels, other than a size or 0. */
enum { MALFORMED = -1, OUT_OF_RANGE = -2 };

enum { FRACTION_BITS = 16 };

/* Returns 2^`exponent`, clamped to the normal numbers. */
INLINE float get_power_of_two(int exponent) {
    return get_float((uint32_t)MIN(MAX(exponent + 127, 1), 254) << 23);
}

/* Fills `dither` with uniform integers of FRACTION_BITS bits. */
INLINE void generate_dither(uint32_t key, int64_t block, Integers dither[VECTORS]) {
    FOR_EACH(i, VECTORS) {
        Words mixed = {0};
        FOR_EACH(lane, LANES) mixed[lane] = (i * LANES + lane) * 0x9E3779B1u;
        mixed += (uint32_t)block * BLOCK_SIZE * 0x9E3779B1u + key;
        mixed = (mixed ^ mixed >> 15) * 0x85EBCA6Bu;
        dither[i] = (Integers)((mixed ^ mixed >> 15) * 0xC2B2AE35u >> (32 - FRACTION_BITS));
    }
}

/* (widths, byte count, size). It takes only the widths of a packed buffer, and so keeps the GIL. */
KERNEL(check_packed, "bii") {
    const int64_t block_count = arguments[2].integer / BLOCK_SIZE;
    const Argument packed = {arguments[0].data, arguments[1].integer};
    REQUIRE(arguments[0].size >= MIN(packed.size, block_count));
    Reader reader;
    RETURN(open_reader(&reader, &packed, 1, block_count) ? 0 : MALFORMED);
}

typedef uint64_t Plane __attribute__((aligned(1), may_alias));

/* Returns the blocks in an item. One thread has one item, which needs no search for its start. */
INLINE int64_t get_item_blocks(int64_t block_count) {
    return MAX(256, block_count / (4 * get_thread_count() - 3) + 1);
}

typedef struct {
    Reader reader;
    _Atomic uint64_t *checksum;
} Summation;

/* The sum of a plane's bits, each times a distinct odd factor: 1 + 2^(j + 1) for bit j < 32, and
 * 1 + 3 * 2^(j + 1) for bit 32 + j. With equal factors, opposite flips in one plane would cancel. */
#define WEIGH_PLANE(plane, bit_count) ((bit_count) + 2 * ((plane) & 0xffffffff) + 6 * ((plane) >> 32))

#ifdef __AVX512F__
/* Weighs the planes from `first` on. Those from `width` on repeat the sign's plane, `signs`. */
INLINE Planes weigh_planes(const uint8_t *planes, int first, int width, __m512i signs) {
    const __m512i table = _mm512_set4_epi32(0x04030302, 0x03020201, 0x03020201, 0x02010100);
    const uint64_t nibbles = 0x0f0f0f0f0f0f0f0f;
    Planes words = (Planes)_mm512_mask_loadu_epi64(signs, _bzhi_u64(UINT64_MAX, width) >> first,
                                                   planes + first * PLANE_BYTES);
    Planes counts = (Planes)_mm512_shuffle_epi8(table, (__m512i)(words & nibbles)) +
                    (Planes)_mm512_shuffle_epi8(table, (__m512i)(words >> 4 & nibbles));
    return WEIGH_PLANE(words, (Planes)_mm512_sad_epu8((__m512i)counts, (__m512i){0}));
}
#endif

/* The weighted sum of a block's values is that of each returned lane i times 2^i, modulo 2^64. */
INLINE Planes sum_block(const uint8_t *planes, int width) {
    Planes sums = {0};
    if (!width) return sums;
#ifdef __AVX512F__
    __m512i signs = _mm512_broadcastq_epi64(_mm_loadl_epi64((void *)(planes + 8 * (width - 1))));
    int first = (width - 1) & -16; /* Up to a width of 16, no branch depends on the width. */
    __m512i upper = (__m512i)weigh_planes(planes, first + 8, width, signs);
    sums = (Planes)_mm512_mask_sub_epi64(upper, 0x80, (__m512i){0}, upper);
    do sums = (sums << 8) + weigh_planes(planes, first, width, signs);
    while ((first -= 8) >= 0);
#else
    uint64_t sum = 0, plane;
    for (int bit = width - 1; bit >= 0; bit--) {
        memcpy(&plane, planes + bit * PLANE_BYTES, PLANE_BYTES);
        uint64_t term = WEIGH_PLANE(plane, __builtin_popcountll(plane));
        sum = 2 * sum + (bit == width - 1 ? -term : term);
    }
    sums[0] = sum;
#endif
    return sums;
}

static void add_to_checksum(const void *context, Item item) {
    const Summation *summation = context;
    Reader reader = summation->reader;
    skip_blocks(&reader, item.first);
    const uint8_t *planes = reader.terms[0].planes;
    /* Block i has the factor 2 i + 1. An odd factor keeps every flipped bit visible. */
    Planes sums = {0}, prefix_sums = {0};
    FOR_ITEM(block) {
        int width = reader.terms[0].widths[block];
        prefetch_ahead(planes, DIGIT_BYTES);
        prefix_sums += sums += sum_block(planes, width);
        planes += width * PLANE_BYTES;
    }
    uint64_t checksum = 0;
    FOR(lane, WORDS)
        checksum += (sums[lane] * (2 * item.end + 1) - 2 * prefix_sums[lane]) << lane;
    *summation->checksum += checksum;
}

/* (checksum, packed, size, exponents). Writes a weighted sum of the values modulo 2^64. Returns the
 * sum over blocks of (2^width * quantum)^2, where empty `exponents` stand for quanta of 1. */
KERNEL(summarize_packed, "Lbib") {
    const int64_t block_count = arguments[2].integer / BLOCK_SIZE;
    const int8_t *exponents = arguments[3].size ? arguments[3].data : NULL;
    REQUIRE(arguments[0].size == 1 && (!exponents || arguments[3].size == block_count));
    Summation summation = {.checksum = arguments[0].data};
    if (!open_reader(&summation.reader, arguments + 1, 1, block_count)) RETURN(MALFORMED);
    *summation.checksum = 0;
    if (!summation.reader.term_count) RETURN(0);
    run_loop((Loop){add_to_checksum, &summation, block_count, get_item_blocks(block_count)});
    double square_sum = 0;
    FOR(block, block_count) {
        int width = summation.reader.terms[0].widths[block];
        uint64_t power = 1023 + 2 * (width + (exponents ? exponents[block] : 0));
        if (width) square_sum += (union { uint64_t bits; double value; }){power << 52}.value;
    }
    RETURN(square_sum);
}

/* (output, values) */
KERNEL(pack_values, "Bl") {
    const int64_t *values = arguments[1].data, block_count = arguments[1].size / BLOCK_SIZE;
    Writer writer;
    REQUIRE(arguments[1].size % BLOCK_SIZE == 0 && open_writer(&writer, arguments, block_count));
    for (int64_t block = 0; block < block_count; block++)
        write_wide_block(&writer, values + block * BLOCK_SIZE);
    RETURN(close_writer(&writer));
}

/* (sums, packed): adds to `sums`. */
KERNEL(unpack_values, "Lb") {
    int64_t *sums = arguments[0].data, block_count = arguments[0].size / BLOCK_SIZE;
    Reader reader;
    if (!open_reader(&reader, arguments + 1, 1, block_count)) RETURN(MALFORMED);
    for (int64_t block = 0; block < block_count; block++)
        add_wide_block(&reader, block, sums + block * BLOCK_SIZE);
    RETURN(0);
}

/* Adds two terms up to the first block that is too wide, and returns that block. With a constant
 * term count, the pointers stay in registers. A running total mostly gains one term at a time. */
INLINE int64_t add_sliced_pair(Reader *reader, int64_t block, int64_t block_count, Writer *writer) {
    Reader pair = {2, {reader->terms[0], reader->terms[1]}};
    Writer output = *writer;
    for (; block < block_count && get_max_width(&pair, block) <= SLICED_WIDTH; block++)
        add_sliced_block(&pair, block, &output);
    FOR_EACH(term, 2) reader->terms[term].planes = pair.terms[term].planes;
    *writer = output;
    return block;
}

/* (output, size, shift, key, terms...): packs the sum over 2^shift, rounded stochastically. */
KERNEL(add_packed, "Biii" TERMS) {
    int64_t block_count = arguments[1].integer / BLOCK_SIZE;
    uint32_t shift = arguments[2].integer, key = arguments[3].integer;
    Reader reader;
    Writer writer;
    REQUIRE(shift <= FRACTION_BITS && open_writer(&writer, arguments, block_count));
    if (!open_reader(&reader, arguments + 4, MAX_TERMS, block_count)) RETURN(MALFORMED);
    for (int64_t block = 0; block < block_count; block++) {
        if (!shift && reader.term_count == 2) {
            block = add_sliced_pair(&reader, block, block_count, &writer);
            if (block == block_count) break;
        }
        if (!shift && get_max_width(&reader, block) <= SLICED_WIDTH) {
            add_sliced_block(&reader, block, &writer);
            continue;
        }
        Integers sums[VECTORS] = {0};
        if (shift) {
            generate_dither(key, block, sums);
            FOR_EACH(i, VECTORS) sums[i] >>= FRACTION_BITS - shift;
        }
        if (get_max_width(&reader, block) < NARROW_WIDTH) {
            add_narrow_block(&reader, block, sums);
            FOR_EACH(i, VECTORS) sums[i] >>= shift;
            write_narrow_block(&writer, sums);
        } else {
            int32_t dither[BLOCK_SIZE];
            int64_t wide_sums[BLOCK_SIZE];
            FOR_EACH(i, VECTORS) ((Integers *)dither)[i] = sums[i];
            for (int i = 0; i < BLOCK_SIZE; i++) wide_sums[i] = dither[i];
            add_wide_block(&reader, block, wide_sums);
            for (int i = 0; i < BLOCK_SIZE; i++) wide_sums[i] >>= shift;
            write_wide_block(&writer, wide_sums);
        }
    }
    RETURN(close_writer(&writer));
}

/* Returns false if the magnitude of a value times `scale` is not below `limit`. */
static bool quantize_wide_block(const float *values, float scale, float limit, uint32_t key,
                                int64_t block, int64_t results[BLOCK_SIZE]) {
    int32_t dither[BLOCK_SIZE], valid_count = 0;
    for (int i = 0; i < BLOCK_SIZE; i++) valid_count += __builtin_fabsf(values[i] * scale) < limit;
    if (valid_count < BLOCK_SIZE) return false;
    generate_dither(key, block, (Integers *)dither);
    for (int i = 0; i < BLOCK_SIZE; i++) {
        int64_t whole = values[i] * scale;
        int32_t fraction = (values[i] * scale - whole) * (1 << FRACTION_BITS);
        results[i] = whole + ((fraction + dither[i]) >> FRACTION_BITS);
    }
    return true;
}

typedef struct {
    const Argument *arguments;
    Reader reader;
    Writer writer;
    atomic_bool *is_out_of_range;
} Quantization;

/* Writes an item's planes where they would begin if all earlier blocks had the largest width. */
static void quantize_blocks(const void *context, Item item) {
    const Quantization *quantization = context;
    const Argument *arguments = quantization->arguments;
    const int8_t *exponents = arguments[2].data;
    uint32_t key = arguments[3].integer;
    float limit = arguments[4].real;
    Reader reader = quantization->reader;
    Writer writer = quantization->writer;
    skip_blocks(&reader, item.first);
    writer.widths += item.first, writer.planes += item.first * MAX_BLOCK_BYTES;
    FOR_ITEM(block) {
        const float *values = (const float *)arguments[1].data + block * BLOCK_SIZE;
        float scale = get_power_of_two(-exponents[block]);
        prefetch_ahead(values, BLOCK_SIZE * sizeof(float));
        Floats scaled[VECTORS];
        Words excess = {0}; /* Its sign bit marks a NaN, or a magnitude of 2^30 or more. */
        FOR_EACH(i, VECTORS) {
            scaled[i] = ((const Floats *)values)[i] * (scale * (1 << FRACTION_BITS));
            excess |= ((Words)scaled[i] & INT32_MAX) - get_bits(0x1p30f) + 0x80000000u;
        }
        if (or_lanes(excess) >> 31 == 0 && get_max_width(&reader, block) < NARROW_WIDTH) {
            Integers sums[VECTORS];
            generate_dither(key, block, sums);
            FOR_EACH(i, VECTORS)
                sums[i] = (sums[i] + CONVERT(scaled[i], Integers)) >> FRACTION_BITS;
            add_narrow_block(&reader, block, sums);
            write_narrow_block(&writer, sums);
        } else {
            int64_t sums[BLOCK_SIZE];
            if (!quantize_wide_block(values, scale, limit, key, block, sums)) {
                *quantization->is_out_of_range = true;
                return;
            }
            add_wide_block(&reader, block, sums);
            write_wide_block(&writer, sums);
        }
    }
}

/* (output, gradient, exponents, key, limit, addend) */
KERNEL(quantize_gradient, "Bfbidb") {
    int64_t block_count = arguments[2].size, item_blocks = get_item_blocks(block_count);
    atomic_bool is_out_of_range = false;
    Quantization quantization = {arguments, .is_out_of_range = &is_out_of_range};
    REQUIRE(arguments[1].size == block_count * BLOCK_SIZE && (float)arguments[4].real <= 0x1p62f);
    REQUIRE(open_writer(&quantization.writer, arguments, block_count));
    if (!open_reader(&quantization.reader, arguments + 5, 1, block_count)) RETURN(MALFORMED);
    run_loop((Loop){quantize_blocks, &quantization, block_count, item_blocks});
    if (is_out_of_range) RETURN(OUT_OF_RANGE);
    Writer writer = quantization.writer;
    FOR_RANGE(first, 0, block_count, item_blocks) {
        int64_t count = MIN(item_blocks, block_count - first);
        int64_t size = PLANE_BYTES * count_planes(writer.widths, count);
        if (first) memmove(writer.planes, quantization.writer.planes + first * MAX_BLOCK_BYTES, size);
        writer.widths += count, writer.planes += size;
    }
    RETURN(close_writer(&writer));
}

/* Reads `block` in units of 2^`exponent`. */
INLINE void read_gradient(Reader *reader, int64_t block, int exponent, float gradient[BLOCK_SIZE]) {
    float quantum = get_power_of_two(exponent);
    if (get_max_width(reader, block) < NARROW_WIDTH) {
        Integers sums[VECTORS] = {0};
        add_narrow_block(reader, block, sums);
        FOR_EACH(i, VECTORS)
            ((Floats *)gradient)[i] = CONVERT(sums[i], Floats) * quantum;
    } else {
        int64_t sums[BLOCK_SIZE] = {0};
        add_wide_block(reader, block, sums);
        for (int i = 0; i < BLOCK_SIZE; i++) gradient[i] = (float)(double)sums[i] * quantum;
    }
}

/* (exponents, shift, terms...): returns the sum of the squares of the gradient. */
KERNEL(sum_packed_squares, "bi" TERMS) {
    const int8_t *exponents = arguments[0].data;
    Reader reader;
    if (!open_reader(&reader, arguments + 2, MAX_TERMS, arguments[0].size)) RETURN(MALFORMED);
    double sums[16] = {0}, total = 0;
    for (int64_t block = 0; block < arguments[0].size; block++) {
        float g[BLOCK_SIZE];
        read_gradient(&reader, block, exponents[block] + arguments[1].integer, g);
        for (int i = 0; i < BLOCK_SIZE; i++) g[i] *= g[i];
        _Pragma("GCC unroll 1")
        for (int i = 0; i < 16; i++) sums[i] += (g[i] + g[16 + i]) + (g[32 + i] + g[48 + i]);
    }
    for (int i = 0; i < 16; i++) total += sums[i];
    RETURN(total);
}

/* training/state.py and training/optimizer.py describe these fields. */
typedef struct { float root_scale, eps, quantum_scale, min_exponent, max_exponent; } QuantumRule;
typedef struct {
    float gradient_scale, beta1, first_rate, beta2, second_rate, decay, step_size, flush_threshold;
} Coefficients;

INLINE float compute_denominator(QuantumRule rule, float second_moment) {
    return __builtin_sqrtf(second_moment) * rule.root_scale + rule.eps;
}

/* `mean_bits` is the mean of the bits of a block's denominators, which approximate logarithms. */
INLINE int8_t compute_exponent(QuantumRule rule, uint32_t mean_bits) {
    int exponent = (int)((mean_bits + get_bits(rule.quantum_scale) + (1 << 22)) >> 23) - 2 * 127;
    return MIN(MAX(exponent, (int)rule.min_exponent), (int)rule.max_exponent);
}

/* (exponents, second_moment, rule). A short `second_moment` has one value for each of Muon's
 * blocks, which come first. */
KERNEL(derive_exponents, "Bff") {
    int64_t block_count = arguments[0].size, size = arguments[1].size;
    int64_t muon_count = (block_count * BLOCK_SIZE - size) / (BLOCK_SIZE - 1);
    REQUIRE(0 <= muon_count && muon_count <= block_count);
    REQUIRE(size == muon_count + (block_count - muon_count) * BLOCK_SIZE);
    REQUIRE(arguments[2].size * sizeof(float) == sizeof(QuantumRule));
    QuantumRule rule = *(QuantumRule *)arguments[2].data;
    const float *second = arguments[1].data;
    FOR(block, muon_count)
        ((int8_t *)arguments[0].data)[block] =
            compute_exponent(rule, get_bits(compute_denominator(rule, *second++)));
    for (int64_t block = muon_count; block < block_count; block++, second += BLOCK_SIZE) {
        uint32_t mean_bits = 0;
        for (int i = 0; i < BLOCK_SIZE; i++)
            mean_bits += get_bits(compute_denominator(rule, second[i])) / BLOCK_SIZE;
        ((int8_t *)arguments[0].data)[block] = compute_exponent(rule, mean_bits);
    }
    RETURN(0);
}

INLINE float flush_tiny(float value, float threshold) {
    return __builtin_fabsf(value) < threshold ? 0 : value;
}

/* (weights, first_moment, second_moment, exponents: the outputs; the same four: the inputs;
 * coefficients, rule, matrix_size, shift, terms...). An output may be its input. The input exponents
 * and the terms cover a whole chunk, and the other arrays its last blocks. */
KERNEL(update_adamw, "FFFBfffbffii" TERMS) {
    int64_t block_count = arguments[3].size, first_block = arguments[7].size - block_count;
    REQUIRE(first_block >= 0);
    for (int index = 0; index < 7; index++)
        REQUIRE(arguments[index].size == block_count * (index % 4 == 3 ? 1 : BLOCK_SIZE));
    REQUIRE(arguments[8].size * sizeof(float) == sizeof(Coefficients));
    REQUIRE(arguments[9].size * sizeof(float) == sizeof(QuantumRule));
    float *new_weights = arguments[0].data, *new_first = arguments[1].data;
    float *new_second = arguments[2].data;
    const float *weights = arguments[4].data, *first = arguments[5].data, *second = arguments[6].data;
    const int8_t *exponents = (int8_t *)arguments[7].data + first_block;
    Coefficients c = *(Coefficients *)arguments[8].data;
    QuantumRule rule = *(QuantumRule *)arguments[9].data;
    Reader reader;
    if (!open_reader(&reader, arguments + 12, MAX_TERMS, arguments[7].size)) RETURN(MALFORMED);
    skip_blocks(&reader, first_block);
    for (int64_t block = 0; block < block_count; block++) {
        float gradient[BLOCK_SIZE], decay = block * BLOCK_SIZE < arguments[10].integer ? c.decay : 1;
        int exponent = exponents[block] + arguments[11].integer;
        read_gradient(&reader, first_block + block, exponent, gradient);
        FOR_EACH(array, 3)
            prefetch_ahead((float *)arguments[4 + array].data + block * BLOCK_SIZE, sizeof gradient);
        uint32_t mean_bits = 0;
        _Pragma("GCC ivdep") for (int lane = 0; lane < BLOCK_SIZE; lane++) {
            int64_t i = block * BLOCK_SIZE + lane;
            float g = gradient[lane] * c.gradient_scale;
            float m = flush_tiny(first[i] * c.beta1 + g * c.first_rate, c.flush_threshold);
            float v = flush_tiny(second[i] * c.beta2 + g * g * c.second_rate, c.flush_threshold);
            float denominator = compute_denominator(rule, v);
            float w = weights[i] * decay - m / denominator * c.step_size;
            new_weights[i] = flush_tiny(w, c.flush_threshold);
            new_first[i] = m;
            new_second[i] = v;
            mean_bits += get_bits(denominator) / BLOCK_SIZE;
        }
        ((int8_t *)arguments[3].data)[block] = compute_exponent(rule, mean_bits);
    }
    RETURN(0);
}

/* Without `previous`, it returns the weight itself. No operand is below `flush_threshold` unless it
 * is zero, so no result is denormal. */
INLINE float predict_weight(const float *weights, const float *previous, int64_t i) {
    return previous ? (weights[i] - previous[i]) + weights[i] : weights[i];
}

/* (output, weights, previous_weights, bf16_count, exponents): fills a weight buffer. Unless
 * `previous_weights` is empty, the update from those to `weights` is repeated. */
KERNEL(encode_weights, "Bffib") {
    const float *weights = arguments[1].data, *previous = arguments[2].size ? arguments[2].data : NULL;
    const int64_t size = arguments[1].size, bf16_count = arguments[3].integer;
    REQUIRE(0 <= bf16_count && bf16_count <= size && (!previous || arguments[2].size == size));
    REQUIRE(arguments[0].size == 4 * size - 2 * bf16_count + arguments[4].size);
    uint8_t *restrict output = arguments[0].data;
    for (int64_t i = 0; i < bf16_count; i++)
        memcpy(output + 2 * i, &(uint16_t){round_to_bf16(predict_weight(weights, previous, i))}, 2);
    for (int64_t i = bf16_count; i < size; i++)
        memcpy(output + 4 * i - 2 * bf16_count, &(float){predict_weight(weights, previous, i)}, 4);
    memcpy(output + 4 * size - 2 * bf16_count, arguments[4].data, arguments[4].size);
    RETURN(0);
}
