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
