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
    Matrix output_gradient, qkv_gradient; /* Only in backward. */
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
        FOR_VECTORS(column, row.size) {
            prefetch_below(row, column, SPAN * output.matrix.stride);
            store(row, column, *sum), *sum++ = (Floats){0};
        }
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

typedef struct {
    Panels keys, values, queries, weights;
    Matrix scores, sums;
    char *end;
} ForwardWorkspace;

static ForwardWorkspace divide_forward_workspace(const Attention *at, char *memory) {
    int64_t length = at->length, size = at->head_size;
    ForwardWorkspace w;
    w.keys = take_panels(&memory, length, size, get_format(at->qkv));
    w.values = take_panels(&memory, size, length, get_format(at->qkv));
    w.queries = take_panels(&memory, SPAN, size, get_format(at->qkv));
    w.weights = take_panels(&memory, SPAN, length, get_format(at->qkv));
    w.scores = take_matrix(&memory, length, SPAN), w.sums = take_matrix(&memory, SPAN, size);
    w.end = memory;
    return w;
}

/* An item is one span of one head's queries. */
static void attend_span(const void *context, Item item) {
    Attention at = *(const Attention *)context;
    ForwardWorkspace w = divide_forward_workspace(&at, item.workspace);
    int64_t size = at.head_size, group_size = at.heads / at.kv_heads;
    int64_t padded_length = round_up(at.length, SPAN);
    int64_t head = item.first / padded_length, first = item.first % padded_length;
    int64_t key_head = at.heads + head / group_size;
    int64_t parts[] = {head, key_head, key_head + at.kv_heads};
    if (item.previous < 0 || item.previous / padded_length / group_size != head / group_size) {
        pack(w.keys, get_head(at.qkv, parts[1], size), true);
        pack(w.values, get_head(at.qkv, parts[2], size), false);
    }
    Region output = get_span(get_head(at.output, head, size), first);
    Prefetches queue;
    queue.next = queue.count = 0;
    queue_prefetches(&queue, output);
    FOR(i, 3) queue_prefetches(&queue, get_span(get_head(at.qkv, parts[i] + 1, size), first));
    Matrix scores = slice_rows(w.scores, 0, first + output.rows);
    scores.columns = w.sums.rows = output.rows;
    pack(w.queries, get_span(get_head(at.qkv, head, size), first), true);
    multiply_panels(scores, OVERWRITE, w.keys, w.queries, size, &queue);
    float scale = at.scale * LOG2_E, maxima[SPAN], totals[SPAN];
    exponentiate_scores((ScoreRow *)scores.data, first, scores.rows, scale, (Floats *)maxima,
                        (Floats *)totals);
    pack(w.weights, get_whole(scores), false);
    multiply_panels(w.sums, OVERWRITE, w.weights, w.values, scores.rows, &queue);
    float *normalizers = at.normalizers + head * at.length + first;
    FOR(query, output.rows)
        normalizers[query] = maxima[query] * scale + compute_log2(totals[query]);
    FOR(query, output.rows) {
        Row row = get_region_row(output, query), sum = get_row(w.sums, query);
        float factor = 1 / totals[query];
        FOR_VECTORS(column, size) store(row, column, load(sum, column) * factor);
    }
}

KERNEL(attend, "mMFiB") {
    Attention at;
    REQUIRE(parse_attention(arguments, &at));
    char *memory = arguments[4].data, *end = divide_forward_workspace(&at, memory).end;
    REQUIRE(fits_workspace(end, arguments[4]));
    int64_t query_count = at.heads * round_up(at.length, SPAN);
    run_loop((Loop){attend_span, &at, query_count, SPAN, memory, end - memory});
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

/* X_by_Y has the index Y in its lanes. `upstream` is the gradient of the head's output. */
typedef struct {
    Panels queries_by_query, queries_by_feature, upstream_by_query, upstream_by_feature;
    Panels span_by_key, span_by_feature, by_key, by_query;
    Matrix scores, gradients;
    float *offsets;
    Matrix sums[3]; /* The gradients of the queries, keys and values. */
    char *end;
} BackwardWorkspace;

static BackwardWorkspace divide_backward_workspace(const Attention *at, char *memory) {
    int64_t length = at->length, size = at->head_size;
    Format format = get_format(at->qkv);
    BackwardWorkspace w;
    w.queries_by_query = take_panels(&memory, length, size, format);
    w.queries_by_feature = take_panels(&memory, size, length, format);
    w.upstream_by_query = take_panels(&memory, length, size, format);
    w.upstream_by_feature = take_panels(&memory, size, length, format);
    w.span_by_key = take_panels(&memory, SPAN, size, format);
    w.span_by_feature = take_panels(&memory, size, SPAN, format);
    w.by_key = take_panels(&memory, SPAN, length, format);
    w.by_query = take_panels(&memory, length, SPAN, format);
    w.scores = take_matrix(&memory, length, SPAN), w.gradients = take_matrix(&memory, length, SPAN);
    w.offsets = take_bytes(&memory, round_up(length, PADDING) * 4);
    FOR(i, 3) w.sums[i] = take_matrix(&memory, length, size);
    w.end = memory;
    return w;
}

/* An item is the heads that share their keys and values, whose gradients they sum in order. */
static void attend_group_backward(const void *context, Item item) {
    Attention at = *(const Attention *)context;
    BackwardWorkspace w = divide_backward_workspace(&at, item.workspace);
    Matrix output_gradient = at.output_gradient, qkv_gradient = at.qkv_gradient;
    Matrix scores = w.scores, gradients = w.gradients;
    int64_t length = at.length, size = at.head_size, group_size = at.heads / at.kv_heads;
    if (item.previous < 0) memset(w.sums[0].data, 0, w.end - w.sums[0].data);
    Prefetches queue;
    FOR_RANGE(head, item.first, item.end, 1) {
        int64_t key_head = at.heads + head / group_size;
        int64_t parts[] = {head, key_head, key_head + at.kv_heads};
        Region queries = get_head(at.qkv, head, size), outputs = get_head(at.output, head, size);
        Region upstream = get_head(output_gradient, head, size);
        pack(w.queries_by_query, queries, true), pack(w.queries_by_feature, queries, false);
        pack(w.upstream_by_query, upstream, true), pack(w.upstream_by_feature, upstream, false);
        FOR(query, length) {
            Row a = get_region_row(outputs, query), b = get_region_row(upstream, query);
            RowSum sum = {0};
            FOR_VECTORS(column, size) {
                prefetch_below(a, column, SPAN * at.output.stride);
                add_to_sum(&sum, column, load(a, column) * load(b, column));
            }
            w.offsets[query] = finish_sum(sum);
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
            pack(w.span_by_key, keys, true);
            multiply_panels(scores, OVERWRITE, offset_panels(w.queries_by_query, first, 0),
                            w.span_by_key, size, &queue);
            pack(w.span_by_key, get_span(get_head(at.qkv, parts[2], size), first), true);
            multiply_panels(gradients, OVERWRITE, offset_panels(w.upstream_by_query, first, 0),
                            w.span_by_key, size, &queue);
            differentiate_scores((ScoreRow *)scores.data, (ScoreRow *)gradients.data, count,
                                 at.scale, at.normalizers + head * length + first,
                                 w.offsets + first);
            pack(w.by_query, get_whole(gradients), true), pack(w.span_by_feature, keys, false);
            multiply_panels(slice_rows(w.sums[0], first, count), ADD, w.by_query, w.span_by_feature,
                            keys.rows, &queue);
            pack(w.by_key, get_whole(gradients), false);
            multiply_panels(slice_rows(w.sums[1], first, keys.rows), ADD, w.by_key,
                            offset_panels(w.queries_by_feature, 0, first), count, &queue);
            pack(w.by_key, get_whole(scores), false);
            multiply_panels(slice_rows(w.sums[2], first, keys.rows), ADD, w.by_key,
                            offset_panels(w.upstream_by_feature, 0, first), count, &queue);
        }
        FOR(i, head + 1 == item.end ? 3 : 1)
            drain_sums(get_head(qkv_gradient, parts[i], size), w.sums[i]);
    }
}

KERNEL(attend_backward, "mmfiBmM") {
    Attention at;
    REQUIRE(parse_attention(arguments, &at));
    at.output_gradient = arguments[5].matrix, at.qkv_gradient = arguments[6].matrix;
    REQUIRE(at.output_gradient.is_bf16 == at.qkv.is_bf16);
    REQUIRE(has_shape(at.output_gradient, at.length, at.output.columns));
    REQUIRE(has_shape(at.qkv_gradient, at.length, at.qkv.columns));
    char *memory = arguments[4].data, *end = divide_backward_workspace(&at, memory).end;
    REQUIRE(fits_workspace(end, arguments[4]));
    int64_t group_size = at.heads / at.kv_heads;
    run_loop((Loop){attend_group_backward, &at, at.heads, group_size, memory, end - memory});
    RETURN(0);
}
