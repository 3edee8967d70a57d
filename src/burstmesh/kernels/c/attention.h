/* Causal attention with grouped queries, one head and one span of positions at a time.
 *
 * The scores of a span never leave the cache. Forward saves only the log2 of each query's softmax
 * denominator, from which backward recomputes the probabilities.
 */
enum { SPAN = 32, SPAN_VECTORS = SPAN / LANES };
typedef Floats ScoreRow[SPAN_VECTORS];

typedef struct {
    Matrix qkv, output;
    float *normalizers; /* (heads, length) */
    int64_t length, head_size, heads, kv_heads;
    float scale;
} Attention;

/* Fills `attention` from the arguments that forward and backward share. */
static bool parse_attention(const Argument *arguments, Attention *attention) {
    Matrix qkv = arguments[0].matrix, output = arguments[1].matrix;
    int64_t size = arguments[3].integer;
    if (size <= 0 || size > output.columns) return false;
    int64_t heads = output.columns / size, kv_heads = (qkv.columns / size - heads) / 2;
    float scale = 1 / __builtin_sqrtf(size);
    *attention =
        (Attention){qkv, output, arguments[2].data, qkv.rows, size, heads, kv_heads, scale};
    return kv_heads > 0 && heads % kv_heads == 0 && arguments[2].size == heads * qkv.rows &&
           qkv.columns == (heads + 2 * kv_heads) * size && qkv.is_bf16 == output.is_bf16 &&
           has_shape(output, qkv.rows, heads * size);
}

/* Returns all rows of one head. In qkv, heads count through the queries, keys and values. */
INLINE Region get_head(Matrix matrix, int64_t head, int64_t size) {
    return (Region){matrix, 0, matrix.rows, head * size, MIN(size, matrix.columns - head * size)};
}

INLINE Region get_span(Region head, int64_t first) {
    head.row = first, head.rows = MIN(SPAN, head.rows - first);
    return head;
}

INLINE Row get_region_row(Region region, int64_t index) {
    return slice_row(get_row(region.matrix, region.row + index), region.column, region.columns);
}

static Matrix take_matrix(char **memory, int64_t rows, int64_t columns) {
    int64_t stride = round_up(columns, PADDING) * 4, size = round_up(rows, PADDING) * stride;
    return (Matrix){rows, columns, stride, false, take_bytes(memory, size)};
}

INLINE Matrix slice_rows(Matrix matrix, int64_t row, int64_t rows) {
    return (Matrix){rows, matrix.columns, matrix.stride, false, matrix.data + row * matrix.stride};
}

INLINE Region get_whole(Matrix matrix) { return get_head(matrix, 0, matrix.columns); }

/* Moves `sums` to `output`, and leaves zeros in their place. */
static void drain_sums(Region output, Matrix sums) {
    FOR(index, output.rows) {
        Row row = get_region_row(output, index);
        Floats *sum = (Floats *)get_row(sums, index).data;
        FOR_VECTORS(column, row.size) store(row, column, *sum), *sum++ = (Floats){0};
    }
}

/* In `scores` (keys, queries), sets the scores of keys after their query. Query 0 is `first`. */
INLINE void mask_scores(ScoreRow *scores, int64_t first, int64_t key_count, float value) {
    FOR_RANGE(key, first, key_count, 1)
        FOR(v, SPAN_VECTORS) {
            Masks is_masked = mask_first_lanes(key - first - v * LANES);
            scores[key][v] = blend(is_masked, broadcast(value), scores[key][v]);
        }
}

/* Replaces `scores` (keys, queries) by 2^(scale * (score - the query's maximum)). */
INLINE void exponentiate_scores(ScoreRow *restrict scores, int64_t first, int64_t key_count,
                                float scale, Floats *restrict maxima, Floats *restrict sums) {
    mask_scores(scores, first, key_count, -INFINITY);
    FOR(v, SPAN_VECTORS) maxima[v] = scores[0][v], sums[v] = (Floats){0};
    FOR(key, key_count)
        FOR(v, SPAN_VECTORS) maxima[v] = get_maximum(maxima[v], scores[key][v]);
    FOR(key, key_count)
        FOR(v, SPAN_VECTORS) {
            sums[v] += scores[key][v] = compute_exp2((scores[key][v] - maxima[v]) * scale);
        }
    mask_scores(scores, first, key_count, 0);
}

KERNEL(attend, "mMFiB") {
    Attention at;
    REQUIRE(parse_attention(arguments, &at));
    int64_t length = at.length, size = at.head_size, group_size = at.heads / at.kv_heads;
    char *memory = arguments[4].data;
    Panels keys = take_panels(&memory, length, size, get_format(at.qkv));
    Panels values = take_panels(&memory, size, length, get_format(at.qkv));
    Panels queries = take_panels(&memory, SPAN, size, get_format(at.qkv));
    Panels weights = take_panels(&memory, SPAN, length, get_format(at.qkv));
    Matrix all_scores = take_matrix(&memory, length, SPAN), sums = take_matrix(&memory, SPAN, size);
    REQUIRE(fits_workspace(memory, arguments[4]));
    Prefetches queue;
    FOR(head, at.heads) {
        int64_t key_head = at.heads + head / group_size;
        int64_t parts[] = {head, key_head, key_head + at.kv_heads};
        if (head % group_size == 0) {
            pack(keys, get_head(at.qkv, parts[1], size), true);
            pack(values, get_head(at.qkv, parts[2], size), false);
        }
        FOR_RANGE(first, 0, length, SPAN) {
            Region output = get_span(get_head(at.output, head, size), first);
            queue.next = queue.count = 0;
            queue_prefetches(&queue, output);
            FOR(i, 3)
                queue_prefetches(&queue, get_span(get_head(at.qkv, parts[i] + 1, size), first));
            Matrix scores = slice_rows(all_scores, 0, first + output.rows);
            scores.columns = sums.rows = output.rows;
            pack(queries, get_span(get_head(at.qkv, head, size), first), true);
            multiply_panels(scores, OVERWRITE, keys, queries, size, &queue);
            float scale = at.scale * LOG2_E, maxima[SPAN], totals[SPAN];
            exponentiate_scores((ScoreRow *)scores.data, first, scores.rows, scale,
                                (Floats *)maxima, (Floats *)totals);
            pack(weights, get_whole(scores), false);
            multiply_panels(sums, OVERWRITE, weights, values, scores.rows, &queue);
            float *normalizers = at.normalizers + head * length + first;
            FOR(query, output.rows)
                normalizers[query] = maxima[query] * scale + compute_log2(totals[query]);
            FOR(query, output.rows) {
                Row row = get_region_row(output, query), sum = get_row(sums, query);
                float factor = 1 / totals[query];
                FOR_VECTORS(column, size) store(row, column, load(sum, column) * factor);
            }
        }
    }
    RETURN(0);
}

/* Replaces `scores` (queries, keys) by probabilities, and the `gradients` of those by the gradients
 * of the scores. Query 0 and key 0 have the same position. */
INLINE void differentiate_scores(ScoreRow *restrict scores, ScoreRow *restrict gradients,
                                 int64_t query_count, float scale, const float *normalizers,
                                 const float *offsets) {
    FOR(query, query_count)
        FOR(v, SPAN_VECTORS) {
            Floats weight = compute_exp2(scores[query][v] * (scale * LOG2_E) - normalizers[query]);
            if (query < SPAN) weight = keep_first_lanes(query + 1 - v * LANES, weight);
            scores[query][v] = weight;
            gradients[query][v] = weight * ((gradients[query][v] - offsets[query]) * scale);
        }
}

KERNEL(attend_backward, "mmfiBmM") {
    Attention at;
    Matrix output_gradient = arguments[5].matrix, qkv_gradient = arguments[6].matrix;
    REQUIRE(parse_attention(arguments, &at) && output_gradient.is_bf16 == at.qkv.is_bf16);
    int64_t length = at.length, size = at.head_size, group_size = at.heads / at.kv_heads;
    REQUIRE(has_shape(output_gradient, length, at.output.columns));
    REQUIRE(has_shape(qkv_gradient, length, at.qkv.columns));
    char *memory = arguments[4].data;
    /* X_by_Y has the index Y in its lanes. `upstream` is the gradient of the head's output. */
    Panels queries_by_query = take_panels(&memory, length, size, get_format(at.qkv));
    Panels queries_by_feature = take_panels(&memory, size, length, get_format(at.qkv));
    Panels upstream_by_query = take_panels(&memory, length, size, get_format(at.qkv));
    Panels upstream_by_feature = take_panels(&memory, size, length, get_format(at.qkv));
    Panels span_by_key = take_panels(&memory, SPAN, size, get_format(at.qkv));
    Panels span_by_feature = take_panels(&memory, size, SPAN, get_format(at.qkv));
    Panels by_key = take_panels(&memory, SPAN, length, get_format(at.qkv));
    Panels by_query = take_panels(&memory, length, SPAN, get_format(at.qkv));
    Matrix scores = take_matrix(&memory, length, SPAN);
    Matrix gradients = take_matrix(&memory, length, SPAN);
    float *offsets = take_bytes(&memory, round_up(length, PADDING) * 4);
    Matrix sums[3]; /* The gradients of the queries, keys and values. */
    FOR(i, 3) sums[i] = take_matrix(&memory, length, size);
    REQUIRE(fits_workspace(memory, arguments[4]));
    memset(sums[0].data, 0, memory - sums[0].data);
    Prefetches queue;
    FOR(head, at.heads) {
        int64_t key_head = at.heads + head / group_size;
        int64_t parts[] = {head, key_head, key_head + at.kv_heads};
        Region queries = get_head(at.qkv, head, size), outputs = get_head(at.output, head, size);
        Region upstream = get_head(output_gradient, head, size);
        pack(queries_by_query, queries, true), pack(queries_by_feature, queries, false);
        pack(upstream_by_query, upstream, true), pack(upstream_by_feature, upstream, false);
        FOR(query, length) {
            Row a = get_region_row(outputs, query), b = get_region_row(upstream, query);
            RowSum sum = {0};
            FOR_VECTORS(column, size) add_to_sum(&sum, column, load(a, column) * load(b, column));
            offsets[query] = finish_sum(sum);
        }
        FOR_RANGE(first, 0, length, SPAN) {
            queue.next = queue.count = 0;
            FOR(i, 3) {
                queue_prefetches(&queue, get_span(get_head(at.qkv, parts[i] + 1, size), first));
                queue_prefetches(&queue, get_span(get_head(qkv_gradient, parts[i], size), first));
            }
            queue_prefetches(&queue, get_span(get_head(at.output, head + 1, size), first));
            queue_prefetches(&queue, get_span(get_head(output_gradient, head + 1, size), first));
            Region keys = get_span(get_head(at.qkv, parts[1], size), first);
            int64_t count = scores.rows = gradients.rows = length - first;
            scores.columns = gradients.columns = keys.rows;
            pack(span_by_key, keys, true);
            multiply_panels(scores, OVERWRITE, offset_panels(queries_by_query, first, 0),
                            span_by_key, size, &queue);
            pack(span_by_key, get_span(get_head(at.qkv, parts[2], size), first), true);
            multiply_panels(gradients, OVERWRITE, offset_panels(upstream_by_query, first, 0),
                            span_by_key, size, &queue);
            differentiate_scores((ScoreRow *)scores.data, (ScoreRow *)gradients.data, count,
                                 at.scale, at.normalizers + head * length + first, offsets + first);
            pack(by_query, get_whole(gradients), true), pack(span_by_feature, keys, false);
            multiply_panels(slice_rows(sums[0], first, count), ADD, by_query, span_by_feature,
                            keys.rows, &queue);
            pack(by_key, get_whole(gradients), false);
            multiply_panels(slice_rows(sums[1], first, keys.rows), ADD, by_key,
                            offset_panels(queries_by_feature, 0, first), count, &queue);
            pack(by_key, get_whole(scores), false);
            multiply_panels(slice_rows(sums[2], first, keys.rows), ADD, by_key,
                            offset_panels(upstream_by_feature, 0, first), count, &queue);
        }
        bool ends_group = (head + 1) % group_size == 0;
        FOR(i, ends_group ? 3 : 1) drain_sums(get_head(qkv_gradient, parts[i], size), sums[i]);
    }
    RETURN(0);
}
