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

/* Returns a uniform integer of FRACTION_BITS bits for the value at `index`. */
INLINE int32_t generate_dither(uint32_t key, uint32_t index) {
    uint32_t mixed = index * 0x9E3779B1u + key;
    mixed = (mixed ^ mixed >> 15) * 0x85EBCA6Bu;
    return (mixed ^ mixed >> 15) * 0xC2B2AE35u >> (32 - FRACTION_BITS);
}

/* (packed, size) */
KERNEL(check_packed, "bi") {
    Reader reader;
    RETURN(open_reader(&reader, arguments, 1, arguments[1].integer) ? 0 : MALFORMED);
}

/* (output, values) */
KERNEL(pack_values, "Bl") {
    Writer writer;
    REQUIRE(open_writer(&writer, arguments, arguments[1].size));
    write_wide(&writer, arguments[1].size, arguments[1].data);
    RETURN(close_writer(&writer));
}

/* (sums, packed): adds to `sums`. */
KERNEL(unpack_values, "Lb") {
    Reader reader;
    if (!open_reader(&reader, arguments + 1, 1, arguments[0].size)) RETURN(MALFORMED);
    add_wide(&reader, arguments[0].size, arguments[0].data);
    RETURN(0);
}

/* (output, size, shift, key, terms...): packs the sum over 2^shift, rounded stochastically. */
KERNEL(add_packed, "Biii" TERMS) {
    int64_t size = arguments[1].integer;
    uint32_t shift = arguments[2].integer, key = arguments[3].integer;
    Reader reader;
    Writer writer;
    REQUIRE(shift <= FRACTION_BITS && open_writer(&writer, arguments, size));
    if (!open_reader(&reader, arguments + 4, MAX_TERMS, size)) RETURN(MALFORMED);
    FOR_EACH_TILE(start, count, size) {
        int32_t sums[TILE_SIZE] ALIGNED;
        for (int i = 0; i < count; i++)
            sums[i] = shift ? generate_dither(key, start + i) >> (FRACTION_BITS - shift) : 0;
        if (is_narrow(&reader, count)) {
            add_narrow(&reader, count, sums);
            for (int i = 0; shift && i < count; i++) sums[i] >>= shift;
            write_narrow(&writer, count, sums);
        } else {
            int64_t wide_sums[TILE_SIZE] ALIGNED;
            for (int i = 0; i < count; i++) wide_sums[i] = sums[i];
            add_wide(&reader, count, wide_sums);
            for (int i = 0; i < count; i++) wide_sums[i] >>= shift;
            write_wide(&writer, count, wide_sums);
        }
    }
    RETURN(close_writer(&writer));
}

typedef struct { const float *values; const int8_t *exponents; uint32_t key; float limit; } Gradient;

/* Returns false if a value is too large for 32-bit arithmetic, or not a number. */
static bool quantize_narrow(Gradient gradient, int64_t start, int count, int32_t *results) {
    uint32_t max_magnitude = 0;
    FOR_EACH_BLOCK(offset, count) {
        const float *values = gradient.values + start + offset;
        int exponent = gradient.exponents[(start + offset) / BLOCK_SIZE];
        float scale = get_power_of_two(FRACTION_BITS - exponent);
        prefetch_ahead(values, BLOCK_SIZE * sizeof(float));
        for (int i = 0; i < BLOCK_SIZE; i++) {
            float scaled = values[i] * scale;
            int32_t fixed = __builtin_fabsf(scaled) < 0x1p30f ? scaled : 0;
            max_magnitude = MAX(max_magnitude, get_bits(__builtin_fabsf(scaled)));
            results[offset + i] =
                (fixed + generate_dither(gradient.key, start + offset + i)) >> FRACTION_BITS;
        }
    }
    return max_magnitude < get_bits(0x1p30f);
}

/* Returns false if a value is not below `gradient.limit` quanta. */
static bool quantize_wide(Gradient gradient, int64_t start, int count, int64_t *results) {
    FOR_EACH_BLOCK(offset, count) {
        const float *values = gradient.values + start + offset;
        float scale = get_power_of_two(-gradient.exponents[(start + offset) / BLOCK_SIZE]);
        int valid_count = 0;
        for (int i = 0; i < BLOCK_SIZE; i++)
            valid_count += __builtin_fabsf(values[i] * scale) < gradient.limit;
        if (valid_count < BLOCK_SIZE) return false;
        for (int i = 0; i < BLOCK_SIZE; i++) {
            int64_t whole = values[i] * scale;
            int32_t fraction = (values[i] * scale - whole) * (1 << FRACTION_BITS);
            fraction += generate_dither(gradient.key, start + offset + i);
            results[offset + i] = whole + (fraction >> FRACTION_BITS);
        }
    }
    return true;
}

/* (output, gradient, exponents, key, limit, addend) */
KERNEL(quantize_gradient, "Bfbidb") {
    int64_t size = arguments[1].size;
    Gradient gradient = {arguments[1].data, arguments[2].data, arguments[3].integer, arguments[4].real};
    Reader reader;
    Writer writer;
    REQUIRE(size == arguments[2].size * BLOCK_SIZE && gradient.limit <= 0x1p62f);
    REQUIRE(open_writer(&writer, arguments, size));
    if (!open_reader(&reader, arguments + 5, 1, size)) RETURN(MALFORMED);
    FOR_EACH_TILE(start, count, size) {
        int32_t sums[TILE_SIZE] ALIGNED;
        int64_t wide_sums[TILE_SIZE] ALIGNED;
        if (is_narrow(&reader, count) && quantize_narrow(gradient, start, count, sums)) {
            add_narrow(&reader, count, sums);
            write_narrow(&writer, count, sums);
        } else {
            if (!quantize_wide(gradient, start, count, wide_sums)) RETURN(OUT_OF_RANGE);
            add_wide(&reader, count, wide_sums);
            write_wide(&writer, count, wide_sums);
        }
    }
    RETURN(close_writer(&writer));
}

/* Reads the next `count` values, in quanta, as floats. */
static void read_floats(Reader *reader, int count, float *values) {
    if (is_narrow(reader, count)) {
        int32_t sums[TILE_SIZE] ALIGNED;
        for (int i = 0; i < count; i++) sums[i] = 0;
        add_narrow(reader, count, sums);
        for (int i = 0; i < count; i++) values[i] = sums[i];
    } else {
        int64_t sums[TILE_SIZE] ALIGNED = {0};
        add_wide(reader, count, sums);
        /* Some compilers' vector code rounds twice here, so the definition does. */
        for (int i = 0; i < count; i++) values[i] = (double)sums[i];
    }
}

/* (exponents, shift, terms...): returns the sum of the squares of the gradient. */
KERNEL(sum_packed_squares, "bi" TERMS) {
    const int8_t *exponents = arguments[0].data;
    int64_t size = arguments[0].size * BLOCK_SIZE;
    Reader reader;
    if (!open_reader(&reader, arguments + 2, MAX_TERMS, size)) RETURN(MALFORMED);
    double sums[16] = {0}, total = 0;
    FOR_EACH_TILE(start, count, size) {
        float values[TILE_SIZE] ALIGNED;
        read_floats(&reader, count, values);
        FOR_EACH_BLOCK(offset, count) {
            float quantum = get_power_of_two(*exponents++ + arguments[1].integer), *g = values + offset;
            for (int i = 0; i < BLOCK_SIZE; i++) g[i] = (g[i] * quantum) * (g[i] * quantum);
            _Pragma("GCC unroll 1")
            for (int i = 0; i < 16; i++) sums[i] += (g[i] + g[16 + i]) + (g[32 + i] + g[48 + i]);
        }
    }
    for (int i = 0; i < 16; i++) total += sums[i];
    RETURN(total);
}

/* training/state.py and training/optimizer.py describe these fields. */
typedef struct { float root_scale, eps, quantum_scale, min_exponent, max_exponent; } QuantumRule;
typedef struct {
    float gradient_scale, beta1, first_rate, beta2, second_rate, decay, step_size, threshold;
} Coefficients;

INLINE float compute_denominator(QuantumRule rule, float second_moment) {
    return __builtin_sqrtf(second_moment) * rule.root_scale + rule.eps;
}

/* `mean_bits` is the mean of the bits of a block's denominators, which approximate logarithms. */
INLINE int8_t compute_exponent(QuantumRule rule, uint32_t mean_bits) {
    int exponent = (int)((mean_bits + get_bits(rule.quantum_scale) + (1 << 22)) >> 23) - 2 * 127;
    return MIN(MAX(exponent, (int)rule.min_exponent), (int)rule.max_exponent);
}

/* (exponents, second_moment, rule) */
KERNEL(derive_exponents, "Bff") {
    REQUIRE(arguments[1].size == arguments[0].size * BLOCK_SIZE);
    REQUIRE(arguments[2].size * sizeof(float) == sizeof(QuantumRule));
    QuantumRule rule = *(QuantumRule *)arguments[2].data;
    for (int64_t block = 0; block < arguments[0].size; block++) {
        const float *second = (const float *)arguments[1].data + block * BLOCK_SIZE;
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

typedef struct { float *weights, *first, *second; int8_t *exponents; } StateArrays;

INLINE StateArrays get_state_arrays(const Argument *arguments) {
    return (StateArrays){arguments[0].data, arguments[1].data, arguments[2].data, arguments[3].data};
}

/* (weights, first_moment, second_moment, exponents: the outputs; the same four: the inputs;
 * coefficients, rule, matrix_size, shift, terms...). An output may be its input. */
KERNEL(update_adamw, "FFFBfffbffii" TERMS) {
    int64_t size = arguments[0].size, matrix_size = arguments[10].integer;
    for (int index = 0; index < 8; index++)
        REQUIRE(arguments[index].size * (index % 4 == 3 ? BLOCK_SIZE : 1) == size);
    REQUIRE(arguments[8].size * sizeof(float) == sizeof(Coefficients));
    REQUIRE(arguments[9].size * sizeof(float) == sizeof(QuantumRule));
    StateArrays new = get_state_arrays(arguments), old = get_state_arrays(arguments + 4);
    Coefficients c = *(Coefficients *)arguments[8].data;
    QuantumRule rule = *(QuantumRule *)arguments[9].data;
    Reader reader;
    if (!open_reader(&reader, arguments + 12, MAX_TERMS, size)) RETURN(MALFORMED);
    FOR_EACH_TILE(start, count, size) {
        float values[TILE_SIZE] ALIGNED;
        read_floats(&reader, count, values);
        for (int64_t block = start; block < start + count; block += BLOCK_SIZE) {
            float quantum = get_power_of_two(old.exponents[block / BLOCK_SIZE] + arguments[11].integer);
            float decay = block < matrix_size ? c.decay : 1;
            prefetch_ahead(old.weights + block, BLOCK_SIZE * sizeof(float));
            prefetch_ahead(old.first + block, BLOCK_SIZE * sizeof(float));
            prefetch_ahead(old.second + block, BLOCK_SIZE * sizeof(float));
            uint32_t mean_bits = 0;
            _Pragma("GCC ivdep") for (int lane = 0; lane < BLOCK_SIZE; lane++) {
                int64_t i = block + lane;
                float g = values[i - start] * quantum * c.gradient_scale;
                float m = flush_tiny(old.first[i] * c.beta1 + g * c.first_rate, c.threshold);
                float v = flush_tiny(old.second[i] * c.beta2 + g * g * c.second_rate, c.threshold);
                float denominator = compute_denominator(rule, v);
                float w = old.weights[i] * decay - m / denominator * c.step_size;
                new.weights[i] = flush_tiny(w, c.threshold);
                new.first[i] = m;
                new.second[i] = v;
                mean_bits += get_bits(denominator) / BLOCK_SIZE;
            }
            new.exponents[block / BLOCK_SIZE] = compute_exponent(rule, mean_bits);
        }
    }
    RETURN(0);
}

/* (output, weights, bf16_count, exponents): fills a weight buffer. */
KERNEL(encode_weights, "Bfib") {
    const float *weights = arguments[1].data;
    int64_t bf16_count = arguments[2].integer, float_bytes = 4 * (arguments[1].size - bf16_count);
    REQUIRE(0 <= bf16_count && bf16_count <= arguments[1].size);
    REQUIRE(arguments[0].size == 2 * bf16_count + float_bytes + arguments[3].size);
    uint8_t *output = arguments[0].data;
    for (int64_t i = 0; i < bf16_count; i++)
        memcpy(output + 2 * i, &(uint16_t){round_to_bf16(weights[i])}, 2);
    memcpy(output + 2 * bf16_count, weights + bf16_count, float_bytes);
    memcpy(output + 2 * bf16_count + float_bytes, arguments[3].data, arguments[3].size);
    RETURN(0);
}
