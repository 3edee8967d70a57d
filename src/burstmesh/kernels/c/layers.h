/* The layers that work row by row: embeddings, norms, rotary, SwiGLU and cross-entropy.
 * _scalar.pyi names the arguments of each kernel. */

KERNEL(add_rows, "Mwmwm") {
    Matrix output = arguments[0].matrix, source = arguments[2].matrix, factors = arguments[4].matrix;
    const uint32_t *output_rows = arguments[1].data, *source_rows = arguments[3].data;
    REQUIRE(output.columns == source.columns && arguments[1].size == arguments[3].size);
    REQUIRE(!factors.data || has_shape(factors, 1, arguments[1].size));
    FOR(index, arguments[1].size) {
        if (output_rows[index] >= output.rows || source_rows[index] >= source.rows) continue;
        Row sum = get_row(output, output_rows[index]), addend = get_row(source, source_rows[index]);
        float factor = factors.data ? load(get_row(factors, 0), index)[0] : 1;
        FOR_VECTORS(column, sum.size)
            store(sum, column, load(sum, column) + load(addend, column) * factor);
    }
    RETURN(0);
}

static void sum_columns(const void *context, Item item) {
    const Argument *arguments = context;
    Matrix source = arguments[1].matrix;
    Row sum = slice_row(get_row(arguments[0].matrix, 0), item.first, item.end - item.first);
    FOR_VECTORS(column, sum.size) store(sum, column, (Floats){0});
    FOR(row, source.rows) {
        Row addend = slice_row(get_row(source, row), item.first, sum.size);
        FOR_VECTORS(column, sum.size) {
            prefetch_below(addend, column, 8 * source.stride);
            store(sum, column, load(sum, column) + load(addend, column));
        }
    }
}

/* Runs a loop over columns. There are few items, since narrow ones read memory slowly. */
INLINE void run_columns(RunItem *run_item, const void *context, int64_t count) {
    int64_t item_count = 2 * get_thread_count() - 1;
    run_loop((Loop){run_item, context, count, round_up(count / item_count + 1, 64)});
}

KERNEL(sum_rows, "Mm") {
    REQUIRE(has_shape(arguments[0].matrix, 1, arguments[1].matrix.columns));
    run_columns(sum_columns, arguments, arguments[1].matrix.columns);
    RETURN(0);
}

typedef struct {
    float mean, scale;
} Statistics;

INLINE Statistics measure_row(Row row, bool is_centered, float epsilon) {
    RowSum sum = {0}, squares = {0};
    if (is_centered)
        FOR_VECTORS(column, row.size) add_to_sum(&sum, column, load(row, column));
    float mean = finish_sum(sum) / row.size;
    FOR_VECTORS(column, row.size) {
        Floats deviation = load_padded(row, column, mean) - mean;
        add_to_sum(&squares, column, deviation * deviation);
    }
    return (Statistics){mean, 1 / __builtin_sqrtf(finish_sum(squares) / row.size + epsilon)};
}

static void normalize_rows(const void *context, Item item) {
    const Argument *arguments = context;
    Matrix outputs = arguments[0].matrix, inputs = arguments[1].matrix;
    Row weight = get_row(arguments[2].matrix, 0), bias = get_row(arguments[3].matrix, 0);
    FOR_ITEM(row) {
        Row input = get_row(inputs, row), output = get_row(outputs, row);
        Statistics statistics = measure_row(input, bias.data, arguments[4].real);
        FOR_VECTORS(column, input.size) {
            prefetch_below(input, column, 2 * inputs.stride);
            prefetch_below(output, column, 2 * outputs.stride);
            Floats values =
                (load(input, column) - statistics.mean) * statistics.scale * load(weight, column);
            store(output, column, bias.data ? values + load(bias, column) : values);
        }
    }
}

KERNEL(normalize, "Mmmmd") {
    Matrix outputs = arguments[0].matrix, inputs = arguments[1].matrix;
    REQUIRE(has_shape(outputs, inputs.rows, inputs.columns) &&
            has_shape(arguments[2].matrix, 1, inputs.columns));
    REQUIRE(!arguments[3].matrix.data || has_shape(arguments[3].matrix, 1, inputs.columns));
    run_rows(normalize_rows, arguments, inputs.rows, inputs.columns);
    RETURN(0);
}

/* The weights' gradients are sums over the rows in order, so threads divide them by columns.
 * Backward therefore has three loops over a batch of rows. */
enum { CACHED_BATCH_ROWS = 16, MAX_BATCH_ROWS = 1024 };
typedef struct {
    const Argument *arguments;
    int64_t first_row, row_count;
    Statistics *statistics;
} NormBatch;

static void measure_rows(const void *context, Item item) {
    NormBatch batch = *(const NormBatch *)context;
    const Argument *arguments = batch.arguments;
    FOR_ITEM(index)
        batch.statistics[index] = measure_row(get_row(arguments[1].matrix, batch.first_row + index),
                                              arguments[6].matrix.data, arguments[7].real);
}

static void differentiate_norm_weights(const void *context, Item item) {
    NormBatch batch = *(const NormBatch *)context;
    const Argument *arguments = batch.arguments;
    Row weight_gradient = get_row(arguments[5].matrix, 0);
    Row bias_gradient = get_row(arguments[6].matrix, 0);
    FOR(index, batch.row_count) {
        Row input = get_row(arguments[1].matrix, batch.first_row + index);
        Row upstream = get_row(arguments[2].matrix, batch.first_row + index);
        Statistics statistics = batch.statistics[index];
        FOR_RANGE(column, item.first, item.end, LANES) {
            prefetch_below(input, column, 8 * arguments[1].matrix.stride);
            prefetch_below(upstream, column, 8 * arguments[2].matrix.stride);
            Floats normalized = (load(input, column) - statistics.mean) * statistics.scale;
            Floats gradient = load(upstream, column);
            store(weight_gradient, column, load(weight_gradient, column) + gradient * normalized);
            if (bias_gradient.data)
                store(bias_gradient, column, load(bias_gradient, column) + gradient);
        }
    }
}

static void differentiate_norm_inputs(const void *context, Item item) {
    NormBatch batch = *(const NormBatch *)context;
    const Argument *arguments = batch.arguments;
    Row weight = get_row(arguments[4].matrix, 0);
    FOR_ITEM(index) {
        int64_t row = batch.first_row + index;
        Row result = get_row(arguments[0].matrix, row), input = get_row(arguments[1].matrix, row);
        Row upstream = get_row(arguments[2].matrix, row);
        Row residual = get_row(arguments[3].matrix, row);
        Statistics statistics = batch.statistics[index];
        RowSum sum = {0}, projection = {0};
        FOR_VECTORS(column, input.size) {
            Floats normalized = (load(input, column) - statistics.mean) * statistics.scale;
            Floats scaled = load(upstream, column) * load(weight, column);
            prefetch_below(residual, column, 2 * arguments[3].matrix.stride);
            add_to_sum(&sum, column, scaled);
            add_to_sum(&projection, column, scaled * normalized);
        }
        float offset = arguments[6].matrix.data ? finish_sum(sum) / input.size : 0;
        float slope = finish_sum(projection) / input.size;
        FOR_VECTORS(column, input.size) {
            Floats normalized = (load(input, column) - statistics.mean) * statistics.scale;
            Floats scaled = load(upstream, column) * load(weight, column);
            prefetch_below(input, column, CACHED_BATCH_ROWS * arguments[1].matrix.stride);
            Floats values = (scaled - offset - normalized * slope) * statistics.scale;
            store(result, column, residual.data ? values + load(residual, column) : values);
        }
    }
}

KERNEL(normalize_backward, "MmmmmMMd") {
    Matrix inputs = arguments[1].matrix;
    FOR(index, 7) {
        Matrix matrix = arguments[index].matrix;
        bool is_optional = index == 3 || index == 6;
        REQUIRE(has_shape(matrix, index < 4 ? inputs.rows : 1, inputs.columns) ||
                (is_optional && !matrix.data));
    }
    FOR_RANGE(index, 5, 7, 1) {
        Row gradient = get_row(arguments[index].matrix, 0);
        FOR_VECTORS(column, gradient.size) store(gradient, column, (Floats){0});
    }
    Statistics statistics[MAX_BATCH_ROWS];
    int64_t batch_rows = get_thread_count() > 1 ? MAX_BATCH_ROWS : CACHED_BATCH_ROWS;
    FOR_RANGE(row, 0, inputs.rows, batch_rows) {
        NormBatch batch = {arguments, row, MIN(batch_rows, inputs.rows - row), statistics};
        run_rows(measure_rows, &batch, batch.row_count, inputs.columns);
        run_columns(differentiate_norm_weights, &batch, inputs.columns);
        run_rows(differentiate_norm_inputs, &batch, batch.row_count, inputs.columns);
    }
    RETURN(0);
}

static void rotate_rows(const void *context, Item item) {
    const Argument *arguments = context;
    Matrix heads = arguments[0].matrix, cosines = arguments[1].matrix, sines = arguments[2].matrix;
    int64_t half = cosines.columns;
    float sign = arguments[3].real;
    FOR_ITEM(row)
        FOR_RANGE(first, 0, heads.columns, 2 * half)
            FOR_VECTORS(column, half) {
                Row real = slice_row(get_row(heads, row), first, half);
                Row imaginary = slice_row(real, half, half);
                Floats cosine = load(get_row(cosines, row), column);
                Floats sine = sign * load(get_row(sines, row), column);
                Floats x = load(real, column), y = load(imaginary, column);
                store(real, column, x * cosine - y * sine);
                store(imaginary, column, y * cosine + x * sine);
            }
}

KERNEL(rotate, "Mmmd") {
    Matrix heads = arguments[0].matrix, cosines = arguments[1].matrix, sines = arguments[2].matrix;
    int64_t half = cosines.columns;
    REQUIRE(half > 0 && heads.columns % (2 * half) == 0);
    REQUIRE(cosines.rows == heads.rows && has_shape(sines, heads.rows, half));
    run_rows(rotate_rows, arguments, heads.rows, heads.columns);
    RETURN(0);
}

static void apply_swiglu_to_rows(const void *context, Item item) {
    const Argument *arguments = context;
    Matrix outputs = arguments[0].matrix, inputs = arguments[1].matrix;
    int64_t width = outputs.columns;
    FOR_ITEM(row) {
        Row output = get_row(outputs, row), gates = slice_row(get_row(inputs, row), 0, width);
        FOR_VECTORS(column, width) {
            Floats gate = load(gates, column), value = load(slice_row(gates, width, width), column);
            prefetch_below(gates, 2 * column, 2 * inputs.stride);
            prefetch_below(output, column, 2 * outputs.stride);
            store(output, column, gate * compute_logistic(gate * -LOG2_E) * value);
        }
    }
}

KERNEL(apply_swiglu, "Mm") {
    Matrix outputs = arguments[0].matrix, inputs = arguments[1].matrix;
    int64_t width = outputs.columns;
    REQUIRE(has_shape(inputs, outputs.rows, 2 * width));
    run_rows(apply_swiglu_to_rows, arguments, outputs.rows, width);
    RETURN(0);
}

static void differentiate_swiglu_rows(const void *context, Item item) {
    const Argument *arguments = context;
    Matrix gradients = arguments[0].matrix, inputs = arguments[1].matrix;
    int64_t width = gradients.columns;
    FOR_ITEM(row) {
        Row gates = slice_row(get_row(inputs, row), 0, width);
        Row values = slice_row(gates, width, width);
        Row upstream = get_row(gradients, row);
        FOR_VECTORS(column, width) {
            Floats gate = load(gates, column), sigmoid = compute_logistic(gate * -LOG2_E);
            Floats silu = gate * sigmoid;
            prefetch_below(gates, 2 * column, 2 * inputs.stride);
            prefetch_below(upstream, column, 2 * gradients.stride);
            Floats gradient = load(upstream, column);
            store(gates, column,
                  gradient * load(values, column) * (sigmoid + silu * (1 - sigmoid)));
            store(values, column, gradient * silu);
        }
    }
}

KERNEL(apply_swiglu_backward, "mM") {
    Matrix gradients = arguments[0].matrix, inputs = arguments[1].matrix;
    int64_t width = gradients.columns;
    REQUIRE(has_shape(inputs, gradients.rows, 2 * width));
    run_rows(differentiate_swiglu_rows, arguments, gradients.rows, width);
    RETURN(0);
}

/* Cross-entropy works through the vocabulary in slices. It keeps these for each slice and token. */
typedef struct {
    float maximum, sum, target_logit;
} SliceSummary;

static void exponentiate_rows(const void *context, Item item) {
    const Argument *arguments = context;
    Matrix outputs = arguments[0].matrix, logits = arguments[1].matrix;
    SliceSummary *summaries = arguments[2].data;
    const uint32_t *targets = arguments[3].data;
    FOR_ITEM(row) {
        Row input = get_row(logits, row), output = get_row(outputs, row);
        float target_logit = targets[row] < input.size ? ((float *)input.data)[targets[row]] : 0;
        Floats maxima = broadcast(-INFINITY);
        FOR_VECTORS(column, input.size)
            maxima = get_maximum(maxima, load_padded(input, column, -INFINITY));
        float maximum = maxima[0];
        FOR(lane, LANES) maximum = MAX(maximum, maxima[lane]);
        RowSum sum = {0};
        FOR_VECTORS(column, input.size) {
            Floats power = compute_exp2((load(input, column) - maximum) * LOG2_E);
            if (!LIKELY(column + LANES <= input.size))
                power = keep_first_lanes(input.size - column, power);
            prefetch_below(input, column, 4 * logits.stride);
            prefetch_below(output, column, 4 * outputs.stride);
            add_to_sum(&sum, column, power);
            store(output, column, power);
        }
        summaries[row] = (SliceSummary){maximum, finish_sum(sum), target_logit};
    }
}

KERNEL(exponentiate_logits, "MmFw") {
    Matrix outputs = arguments[0].matrix, logits = arguments[1].matrix;
    REQUIRE(has_shape(outputs, logits.rows, logits.columns) && !logits.is_bf16);
    REQUIRE(arguments[2].size == 3 * logits.rows && arguments[3].size == logits.rows);
    run_rows(exponentiate_rows, arguments, logits.rows, logits.columns);
    RETURN(0);
}

INLINE float compute_exp(float x) { return compute_exp2(broadcast(x * LOG2_E))[0]; }

KERNEL(sum_token_losses, "Ffb") {
    float *normalizers = arguments[0].data;
    const SliceSummary *summaries = arguments[1].data;
    int64_t length = arguments[0].size, count = arguments[1].size / 3;
    REQUIRE(length > 0 && arguments[1].size % (3 * length) == 0 && count > 0);
    REQUIRE(arguments[2].size == length);
    const uint8_t *has_target = arguments[2].data;
    double loss = 0;
    FOR(token, length) {
        float maximum = summaries[token].maximum, sum = 0;
        FOR_RANGE(index, token, count, length) maximum = MAX(maximum, summaries[index].maximum);
        FOR_RANGE(index, token, count, length) {
            sum += summaries[index].sum * compute_exp(summaries[index].maximum - maximum);
            if (has_target[token]) loss -= summaries[index].target_logit;
        }
        double normalizer = maximum + compute_log2(sum) * 0.693147180559945309;
        normalizers[token] = normalizer;
        if (has_target[token]) loss += normalizer;
    }
    RETURN(loss);
}

static void differentiate_logit_rows(const void *context, Item item) {
    const Argument *arguments = context;
    Matrix powers = arguments[0].matrix;
    const SliceSummary *summaries = arguments[1].data;
    const uint32_t *targets = arguments[2].data;
    const float *normalizers = arguments[3].data, scale = arguments[4].real;
    const uint8_t *has_target = arguments[5].data;
    const float z_loss = arguments[6].real;
    FOR_ITEM(row) {
        Row values = get_row(powers, row);
        if (!has_target[row]) {
            FOR_VECTORS(column, values.size) store(values, column, (Floats){0});
            continue;
        }
        /* The gradient of z_loss * normalizer^2 is a multiple of the softmax. */
        float softmax_scale = 1 + 2 * z_loss * normalizers[row];
        float factor = compute_exp(summaries[row].maximum - normalizers[row]) * softmax_scale * scale;
        FOR_VECTORS(column, values.size) store(values, column, load(values, column) * factor);
        if (targets[row] >= values.size) continue;
        float probability = compute_exp(summaries[row].target_logit - normalizers[row]);
        float gradient = (probability * softmax_scale - 1) * scale;
        store(slice_row(values, targets[row], 1), 0, broadcast(gradient));
    }
}

KERNEL(differentiate_logits, "Mfwfdbd") {
    Matrix powers = arguments[0].matrix;
    REQUIRE(arguments[1].size == 3 * powers.rows && arguments[2].size == powers.rows &&
            arguments[3].size == powers.rows && arguments[5].size == powers.rows);
    run_rows(differentiate_logit_rows, arguments, powers.rows, powers.columns);
    RETURN(0);
}
