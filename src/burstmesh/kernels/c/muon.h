/* Muon's elementwise passes. training/muon.py and training/orthogonalization.py call them. */

/* `beta1` and `first_rate` of the coefficients are Muon's momentum and its complement. */
INLINE float advance_momentum(Coefficients c, float momentum, float gradient) {
    return flush_tiny(momentum * c.beta1 + gradient * c.first_rate, c.flush_threshold);
}

/* (output, momentum, exponents, coefficients, first_block, shift, terms...). Fills the bf16 row
 * `output` with Nesterov's blend of the gradient and the next momentum, from `first_block` on. */
KERNEL(blend_momentum, "Mfbfii" TERMS) {
    Row output = get_row(arguments[0].matrix, 0);
    int64_t block_count = arguments[2].size, first_block = arguments[4].integer;
    REQUIRE(arguments[0].matrix.rows == 1 && output.is_bf16 && output.size % BLOCK_SIZE == 0);
    REQUIRE(0 <= first_block && first_block <= block_count - output.size / BLOCK_SIZE);
    REQUIRE(arguments[1].size == block_count * BLOCK_SIZE);
    REQUIRE(arguments[3].size * sizeof(float) == sizeof(Coefficients));
    const float *momentum = (float *)arguments[1].data + first_block * BLOCK_SIZE;
    const int8_t *exponents = arguments[2].data;
    Coefficients c = *(Coefficients *)arguments[3].data;
    Reader reader;
    if (!open_reader(&reader, arguments + 6, MAX_TERMS, block_count)) RETURN(MALFORMED);
    skip_blocks(&reader, first_block);
    FOR_RANGE(offset, 0, output.size, BLOCK_SIZE) {
        int64_t block = first_block + offset / BLOCK_SIZE;
        float values[BLOCK_SIZE];
        read_gradient(&reader, block, exponents[block] + arguments[5].integer, values);
        prefetch_ahead(momentum + offset, sizeof values);
        FOR(i, BLOCK_SIZE) {
            float g = values[i] * c.gradient_scale;
            values[i] = advance_momentum(c, advance_momentum(c, momentum[offset + i], g), g);
        }
        FOR_VECTORS(i, BLOCK_SIZE)
            store_vector(output.data + 2 * (offset + i), true, *(Floats *)(values + i));
    }
    RETURN(0);
}

/* (weights, momentum, mean_squares: the outputs; the same three and exponents: the inputs;
 * coefficients, direction, shift, terms...). Updates the blocks that the bf16 row `direction`
 * covers, which are the first of the chunk. An output may be its input. */
KERNEL(update_muon, "FFFfffbfmi" TERMS) {
    Row direction = get_row(arguments[8].matrix, 0);
    int64_t block_count = direction.size / BLOCK_SIZE;
    REQUIRE(arguments[8].matrix.rows == 1 && direction.is_bf16);
    REQUIRE(direction.size % BLOCK_SIZE == 0 && block_count <= arguments[6].size);
    FOR(index, 6) REQUIRE(arguments[index].size >= (index % 3 == 2 ? block_count : direction.size));
    REQUIRE(arguments[7].size * sizeof(float) == sizeof(Coefficients));
    float *new_weights = arguments[0].data, *new_momentum = arguments[1].data;
    const float *weights = arguments[3].data, *momentum = arguments[4].data;
    const float *mean_squares = arguments[5].data;
    const int8_t *exponents = arguments[6].data;
    Coefficients c = *(Coefficients *)arguments[7].data;
    Reader reader;
    if (!open_reader(&reader, arguments + 10, MAX_TERMS, arguments[6].size)) RETURN(MALFORMED);
    FOR(block, block_count) {
        float values[BLOCK_SIZE];
        read_gradient(&reader, block, exponents[block] + arguments[9].integer, values);
        FOR_EACH(array, 2)
            prefetch_ahead((float *)arguments[3 + array].data + block * BLOCK_SIZE, sizeof values);
        _Pragma("GCC ivdep") for (int lane = 0; lane < BLOCK_SIZE; lane++) {
            int64_t i = block * BLOCK_SIZE + lane;
            float g = values[lane] * c.gradient_scale;
            float d = get_float((uint32_t)((uint16_t *)direction.data)[i] << 16);
            new_weights[i] = flush_tiny(weights[i] * c.decay - d * c.step_size, c.flush_threshold);
            new_momentum[i] = advance_momentum(c, momentum[i], g);
            values[lane] = g * g;
        }
        RowSum sum = {0};
        FOR_VECTORS(i, BLOCK_SIZE) add_to_sum(&sum, i, *(Floats *)(values + i));
        float mean = mean_squares[block] * c.beta2 + finish_sum(sum) / BLOCK_SIZE * c.second_rate;
        ((float *)arguments[2].data)[block] = flush_tiny(mean, c.flush_threshold);
    }
    RETURN(0);
}

/* (values): returns their sum in double precision, in order. */
KERNEL(sum_values, "f") {
    double sum = 0;
    for (int64_t i = 0; i < arguments[0].size; i++) sum += ((const float *)arguments[0].data)[i];
    RETURN(sum);
}

/* (output, sums, scale, addend, addend_scale, diagonal). Sets the bf16 matrix `output` to
 * scale * sums + addend_scale * addend + diagonal * I, with the lower triangle in both halves. */
KERNEL(symmetrize, "Mmdmdd") {
    Matrix output = arguments[0].matrix, sums = arguments[1].matrix, addend = arguments[3].matrix;
    float scale = arguments[2].real, addend_scale = arguments[4].real, diagonal = arguments[5].real;
    int64_t size = output.rows;
    REQUIRE(output.columns == size && has_shape(sums, size, size));
    REQUIRE(!addend.data || (has_shape(addend, size, size) && addend.is_bf16));
    REQUIRE(output.is_bf16 && !sums.is_bf16);
    REQUIRE(!output.segments && !sums.segments && !addend.segments);
    FOR_VECTORS(row, size) FOR_VECTORS(column, row + 1) {
        int64_t row_count = MIN(LANES, size - row);
        Floats values[LANES], lower[LANES], upper[LANES];
        FOR(i, LANES) {
            int64_t index = row + MIN(i, row_count - 1);
            values[i] = load(get_row(sums, index), column) * scale;
            if (addend.data) values[i] += load(get_row(addend, index), column) * addend_scale;
            lower[i] = values[i];
        }
        store_transposed(upper, values);
        if (column < row) FOR(i, LANES) store(get_row(output, column + i), row, upper[i]);
        else FOR(i, LANES)
            lower[i] = blend(LANE_INDICES == (int32_t)i, lower[i] + diagonal,
                             blend(mask_first_lanes(i), lower[i], upper[i]));
        FOR(i, row_count) store(get_row(output, row + i), column, lower[i]);
    }
    RETURN(0);
}

/* A rounded direction has one record for each BLOCK_SIZE values of its flattened matrix: the code
 * of a step size, and then three little-endian planes with one bit of each value's level.
 *
 * A value x with the dither u in [0, 1) has the level floor(x / step + 3.5 + u), and is read as
 * (level - 3 - u) * step. So its error is uniform within half a step, whatever x is. */
enum { LEVEL_BITS = 3, RECORD_BYTES = 1 + LEVEL_BITS * PLANE_BYTES };
enum { STEP_SHIFT = 20, STEP_BIAS = (127 - 24) << 3, NAN_CODE = 255 };

/* Codes from 1 to 254 have three bits of mantissa, and reach from 2^-24 to 224. */
INLINE float decode_step(int code) {
    return get_float(code == NAN_CODE ? 0x7fc00000 : code ? (code + STEP_BIAS) << STEP_SHIFT : 0);
}

/* Returns the code of the smallest step of at least `step`. */
INLINE int encode_step(float step) {
    int code = (((uint64_t)get_bits(step) + (1 << STEP_SHIFT) - 1) >> STEP_SHIFT) - STEP_BIAS;
    return step == 0 ? 0 : MIN(MAX(code, 1), NAN_CODE);
}

/* Returns the top bits of the lanes. */
INLINE uint64_t gather_signs(Words values) {
#if LANES == 16 && defined(X86)
    return _mm512_movepi32_mask((__m512i)values);
#elif LANES == 8
    return _mm256_movemask_ps((__m256)values);
#else
    uint64_t bits = 0;
    FOR(lane, LANES) bits |= values[lane] >> 31 << lane;
    return bits;
#endif
}

/* (records, values, scale, key). Rounds `scale` times the bf16 row `values`. */
KERNEL(round_direction, "Bmdi") {
    Row row = get_row(arguments[1].matrix, 0);
    int64_t block_count = round_up(row.size, BLOCK_SIZE) / BLOCK_SIZE;
    REQUIRE(arguments[1].matrix.rows == 1 && row.is_bf16);
    REQUIRE(arguments[0].size == block_count * RECORD_BYTES);
    float scale = arguments[2].real;
    FOR(block, block_count) {
        Floats values[VECTORS], maxima = {0};
        FOR_EACH(i, VECTORS) {
            int64_t column = block * BLOCK_SIZE + i * LANES;
            values[i] = (column < row.size ? load(row, column) : (Floats){0}) * scale;
            maxima = get_larger_magnitude(maxima, values[i]);
        }
        int32_t maximum = 0;
        _Pragma("GCC unroll 1") FOR(lane, LANES) maximum = MAX(maximum, ((int32_t *)&maxima)[lane]);
        int code = encode_step(get_float(maximum) / 3.5f);
        uint64_t planes[LEVEL_BITS] = {0};
        if (code && code != NAN_CODE) {
            Integers dither[VECTORS];
            generate_dither(arguments[3].integer, block, dither);
            float factor = (1 << FRACTION_BITS) / decode_step(code);
            FOR_EACH(i, VECTORS) { /* Truncation undoes a product's excess over 3.5 steps. */
                Integers scaled = CONVERT(values[i] * factor, Integers);
                Words levels = (Words)(scaled + (7 << (FRACTION_BITS - 1)) + dither[i]);
                FOR_EACH(bit, LEVEL_BITS)
                    planes[bit] |= gather_signs(levels << (31 - FRACTION_BITS - bit)) << i * LANES;
            }
        }
        uint8_t *record = (uint8_t *)arguments[0].data + block * RECORD_BYTES;
        *record = code, memcpy(record + 1, planes, sizeof planes);
    }
    RETURN(0);
}

/* (values, records, first_index, key). Fills the bf16 row `values` from that index on. */
KERNEL(read_direction, "Mbii") {
    Row row = get_row(arguments[0].matrix, 0);
    int64_t first = arguments[2].integer, block_count = arguments[1].size / RECORD_BYTES;
    REQUIRE(arguments[0].matrix.rows == 1 && row.is_bf16);
    REQUIRE(0 <= first && first <= block_count * BLOCK_SIZE - row.size);
    FOR_RANGE(start, first - first % BLOCK_SIZE, first + row.size, BLOCK_SIZE) {
        const uint8_t *record = (uint8_t *)arguments[1].data + start / BLOCK_SIZE * RECORD_BYTES;
        float unit = decode_step(*record) / (1 << FRACTION_BITS);
        Integers dither[VECTORS];
        generate_dither(arguments[3].integer, start / BLOCK_SIZE, dither);
        uint16_t partial[BLOCK_SIZE];
        int64_t skipped = MAX(0, first - start), end = MIN(BLOCK_SIZE, first + row.size - start);
        char *target = row.data + 2 * (start + skipped - first);
        char *output = end - skipped == BLOCK_SIZE ? target : (char *)partial;
        FOR_EACH(i, VECTORS) {
            Masks levels = -(3 << FRACTION_BITS) - (Masks)dither[i];
            FOR_EACH(bit, LEVEL_BITS) {
                int32_t plane = ((const Plane *)(record + 1))[bit] >> i * LANES;
                levels += ((plane & 1 << LANE_INDICES) != 0) & 1 << (FRACTION_BITS + bit);
            }
            store_vector(output + 2 * i * LANES, true, CONVERT(levels, Floats) * unit);
        }
        if (output != target) memcpy(target, partial + skipped, 2 * (end - skipped));
    }
    RETURN(0);
}
