/* The sparse terms of a product, in float32. */

KERNEL(add_scaled_rows, "Mwmwm") {
    Matrix output = arguments[0].matrix, source = arguments[2].matrix, factors = arguments[4].matrix;
    const uint32_t *output_rows = arguments[1].data, *source_rows = arguments[3].data;
    REQUIRE(output.columns == source.columns && arguments[1].size == arguments[3].size);
    REQUIRE(has_shape(factors, 1, arguments[1].size));
    FOR(index, arguments[1].size) {
        if (output_rows[index] >= output.rows || source_rows[index] >= source.rows) continue;
        Row sum = get_row(output, output_rows[index]), addend = get_row(source, source_rows[index]);
        float factor = load(get_row(factors, 0), index)[0];
        FOR_VECTORS(column, sum.size)
            store(sum, column, load(sum, column) + load(addend, column) * factor);
    }
    RETURN(0);
}
