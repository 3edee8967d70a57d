/* Causal attention with grouped queries, one head and one block of positions at a time.
 *
 * The scores of a block never leave the cache. Forward saves only each query's log2 of the softmax
 * denominator, from which backward recomputes the probabilities.
 */
enum { BLOCK = 32, BLOCK_VECTORS = BLOCK / LANES };

typedef struct {
    Matrix qkv, output;
    float *normalizers; /* (heads, length) */
    int64_t length, head_size, heads, kv_heads;
    float scale;
} Attention;

/* Fills `attention` from the arguments that forward and backward share. */
static bool parse_attention(const Argument *arguments, Attention *attention) {
    Matrix qkv = arguments[0].matrix, output = arguments[1].matrix;
    int64_t head_size = arguments[3].integer;
    if (head_size <= 0 || head_size > output.columns) return false;
    int64_t heads = output.columns / head_size, kv_heads = (qkv.columns / head_size - heads) / 2;
    *attention = (Attention){qkv, output, arguments[2].data, qkv.rows, head_size, heads, kv_heads,
                             1 / __builtin_sqrtf(head_size)};
    return kv_heads > 0 && heads % kv_heads == 0 && arguments[2].size == heads * qkv.rows &&
           qkv.columns == (heads + 2 * kv_heads) * head_size && qkv.is_bf16 == output.is_bf16 &&
           has_shape(output, qkv.rows, heads * head_size);
}

/* Returns the columns of `head`, counting through queries, keys and values, from `row` on. */
INLINE Region get_head(const Attention *attention, Matrix matrix, int64_t head, int64_t row, int64_t rows) {
    return (Region){matrix, row, MIN(rows, matrix.rows - row), head * attention->head_size, attention->head_size};
}

INLINE Row get_region_row(Region region, int64_t index) {
    Row row = get_row(region.matrix, region.row + index);
    return (Row){row.data + region.column * get_item_size(row.is_bf16), region.columns, row.is_bf16};
}

static Matrix take_matrix(char **memory, int64_t rows, int64_t columns) {
    int64_t stride = round_up(columns, PADDING) * 4;
    return (Matrix){rows, columns, stride, false, take_bytes(memory, round_up(rows, PADDING) * stride)};
}

INLINE Matrix slice_rows(Matrix matrix, int64_t row, int64_t rows) {
    return (Matrix){rows, matrix.columns, matrix.stride, false, matrix.data + row * matrix.stride};
}

INLINE Region get_whole(Matrix matrix) { return (Region){matrix, 0, matrix.rows, 0, matrix.columns}; }

/* Moves `sums` to `output`, and leaves zeros in their place. */
static void drain_sums(Region output, Matrix sums) {
    FOR(row, output.rows) FOR_VECTORS(column, output.columns) {
        Floats *sum = (Floats *)(sums.data + row * sums.stride + column * 4);
        store(get_region_row(output, row), column, *sum);
        *sum = (Floats){0};
    }
}

/* Replaces scores (keys, queries) by unnormalized probabilities. The first query is `first`. */
static void exponentiate_scores(Floats (*scores)[BLOCK_VECTORS], int64_t first, int64_t key_count,
                                float scale, Floats *maxima, Floats *sums) {
    FOR_RANGE(key, first, key_count, 1) FOR(v, BLOCK_VECTORS)
        scores[key][v] = blend(mask_first_lanes(key - first - v * LANES), broadcast(-INFINITY), scores[key][v]);
    Floats maximum[BLOCK_VECTORS], sum[BLOCK_VECTORS];
    FOR(v, BLOCK_VECTORS) maximum[v] = scores[0][v], sum[v] = (Floats){0};
    FOR(key, key_count) FOR(v, BLOCK_VECTORS) maximum[v] = get_maximum(maximum[v], scores[key][v]);
    FOR(key, key_count) FOR(v, BLOCK_VECTORS)
        sum[v] += scores[key][v] = compute_exp2((scores[key][v] - maximum[v]) * scale);
    FOR_RANGE(key, first, key_count, 1) FOR(v, BLOCK_VECTORS)
        scores[key][v] = blend(mask_first_lanes(key - first - v * LANES), (Floats){0}, scores[key][v]);
    FOR(v, BLOCK_VECTORS) maxima[v] = maximum[v] * scale, sums[v] = sum[v];
}

KERNEL(attend, "mMFiB") {
    Attention attention, *at = &attention;
    REQUIRE(parse_attention(arguments, at));
    int64_t length = at->length, size = at->head_size, group = at->heads / at->kv_heads;
    bool is_mixed = at->qkv.is_bf16;
    char *memory = arguments[4].data;
    Panels keys = take_panels(&memory, length, size, is_mixed);
    Panels values = take_panels(&memory, size, length, is_mixed);
    Panels queries = take_panels(&memory, BLOCK, size, is_mixed);
    Panels weights = take_panels(&memory, BLOCK, length, is_mixed);
    Matrix scores = take_matrix(&memory, length, BLOCK), sums = take_matrix(&memory, BLOCK, size);
    REQUIRE(memory - (char *)arguments[4].data <= arguments[4].size);
    Prefetches queue;

    FOR(head, at->heads) {
        int64_t key_head = at->heads + head / group, value_head = key_head + at->kv_heads;
        if (head % group == 0) {
            pack(keys, get_head(at, at->qkv, key_head, 0, length), true);
            pack(values, get_head(at, at->qkv, value_head, 0, length), false);
        }
        FOR_RANGE(first, 0, length, BLOCK) {
            Region output = get_head(at, at->output, head, first, BLOCK);
            Matrix block = slice_rows(scores, 0, first + output.rows);
            block.columns = round_up(output.rows, LANES);
            queue.next = queue.count = 0;
            queue_prefetches(&queue, output);
            if (head + 1 < at->heads) FOR(index, 3) {
                Region next = get_head(at, at->qkv, 1 + (int64_t[]){head, key_head, value_head}[index], first, BLOCK);
                if (next.column < at->qkv.columns) queue_prefetches(&queue, next);
            }
            pack(queries, get_head(at, at->qkv, head, first, BLOCK), true);
            multiply_panels(&(Product){block, false, keys, queries, size, &queue});
            float maxima[BLOCK], totals[BLOCK];
            exponentiate_scores((void *)block.data, first, block.rows, at->scale * LOG2_E, (Floats *)maxima, (Floats *)totals);
            pack(weights, get_whole(block), false);
            multiply_panels(&(Product){slice_rows(sums, 0, output.rows), false, weights, values, block.rows, &queue});
            FOR(row, output.rows) {
                at->normalizers[head * length + first + row] = maxima[row] + compute_log2(totals[row]);
                FOR_VECTORS(column, size)
                    store(get_region_row(output, row), column, load(get_row(sums, row), column) * (1 / totals[row]));
            }
        }
    }
    RETURN(0);
}

/* Replaces scores (queries, keys) by probabilities, and their gradients by those of the scores. */
static void differentiate_scores(Floats (*scores)[BLOCK_VECTORS], Floats (*gradients)[BLOCK_VECTORS],
        int64_t query_count, float scale, const float *normalizers, const float *offsets) {
    FOR(query, query_count) FOR(v, BLOCK_VECTORS) {
        Floats exponent = scores[query][v] * (scale * LOG2_E) - normalizers[query];
        Floats probability = compute_exp2(exponent);
        if (query < BLOCK) probability = blend(mask_first_lanes(query + 1 - v * LANES), probability, (Floats){0});
        scores[query][v] = probability;
        gradients[query][v] = probability * ((gradients[query][v] - offsets[query]) * scale);
    }
}

KERNEL(attend_backward, "mmfiBmM") {
    Attention attention, *at = &attention;
    Matrix output_gradient = arguments[5].matrix, qkv_gradient = arguments[6].matrix;
    REQUIRE(parse_attention(arguments, at) && output_gradient.is_bf16 == at->qkv.is_bf16);
    int64_t length = at->length, size = at->head_size, group = at->heads / at->kv_heads;
    REQUIRE(has_shape(output_gradient, length, at->output.columns));
    REQUIRE(has_shape(qkv_gradient, length, at->qkv.columns));
    bool is_mixed = at->qkv.is_bf16;
    char *memory = arguments[4].data;
    /* An operand named X_by_Y has the index Y in its lanes. */
    Panels queries_by_query = take_panels(&memory, length, size, is_mixed);
    Panels queries_by_feature = take_panels(&memory, size, length, is_mixed);
    Panels upstream_by_query = take_panels(&memory, length, size, is_mixed);
    Panels upstream_by_feature = take_panels(&memory, size, length, is_mixed);
    Panels block_by_key = take_panels(&memory, BLOCK, size, is_mixed);
    Panels keys_by_feature = take_panels(&memory, size, BLOCK, is_mixed);
    Panels scores_by_key = take_panels(&memory, BLOCK, length, is_mixed);
    Panels scores_by_query = take_panels(&memory, length, BLOCK, is_mixed);
    Matrix all_scores = take_matrix(&memory, length, BLOCK), all_gradients = take_matrix(&memory, length, BLOCK);
    float *offsets = take_bytes(&memory, round_up(length, PADDING) * 4);
    Matrix query_sums = take_matrix(&memory, length, size), key_sums = take_matrix(&memory, length, size);
    Matrix value_sums = take_matrix(&memory, length, size);
    REQUIRE(memory - (char *)arguments[4].data <= arguments[4].size);
    memset(query_sums.data, 0, memory - query_sums.data);
    Prefetches queue;

    FOR(head, at->heads) {
        int64_t key_head = at->heads + head / group, value_head = key_head + at->kv_heads;
        Region queries = get_head(at, at->qkv, head, 0, length), upstream = get_head(at, output_gradient, head, 0, length);
        pack(queries_by_query, queries, true), pack(queries_by_feature, queries, false);
        pack(upstream_by_query, upstream, true), pack(upstream_by_feature, upstream, false);
        FOR(query, length) {
            Row output = get_region_row(get_head(at, at->output, head, 0, length), query);
            RowSum sum = {0};
            FOR_VECTORS(column, size) add_to_sum(&sum, column, load(output, column) * load(get_region_row(upstream, query), column));
            offsets[query] = finish_sum(sum);
        }
        FOR_RANGE(first, 0, length, BLOCK) {
            int64_t query_count = length - first, key_count = MIN(BLOCK, query_count);
            Matrix scores = slice_rows(all_scores, 0, query_count), gradients = slice_rows(all_gradients, 0, query_count);
            scores.columns = gradients.columns = key_count;
            Region keys = get_head(at, at->qkv, key_head, first, BLOCK);
            queue.next = queue.count = 0;
            FOR(index, 3) {
                int64_t part = (int64_t[]){head, key_head, value_head}[index];
                Region next = get_head(at, at->qkv, part + 1, first, BLOCK), written = get_head(at, qkv_gradient, part, first, BLOCK);
                if (next.column < at->qkv.columns) queue_prefetches(&queue, next);
                queue_prefetches(&queue, written);
            }
            if (head + 1 < at->heads) FOR(index, 2) {
                Region next = get_head(at, index ? at->output : output_gradient, head + 1, first, BLOCK);
                queue_prefetches(&queue, next);
            }
            pack(block_by_key, keys, true);
            multiply_panels(&(Product){scores, false, offset_panels(queries_by_query, first, 0), block_by_key, size, &queue});
            pack(block_by_key, get_head(at, at->qkv, value_head, first, BLOCK), true);
            multiply_panels(&(Product){gradients, false, offset_panels(upstream_by_query, first, 0), block_by_key, size, &queue});
            differentiate_scores((void *)scores.data, (void *)gradients.data, query_count, at->scale,
                                 at->normalizers + head * length + first, offsets + first);
            pack(scores_by_key, get_whole(scores), false);
            multiply_panels(&(Product){slice_rows(value_sums, first, key_count), true, scores_by_key,
                                       offset_panels(upstream_by_feature, 0, first), query_count, &queue});
            pack(scores_by_key, get_whole(gradients), false);
            multiply_panels(&(Product){slice_rows(key_sums, first, key_count), true, scores_by_key,
                                       offset_panels(queries_by_feature, 0, first), query_count, &queue});
            pack(scores_by_query, get_whole(gradients), true), pack(keys_by_feature, keys, false);
            multiply_panels(&(Product){slice_rows(query_sums, first, query_count), true, scores_by_query, keys_by_feature, key_count, &queue});
        }
        drain_sums(get_head(at, qkv_gradient, head, 0, length), query_sums);
        if ((head + 1) % group) continue;
        drain_sums(get_head(at, qkv_gradient, key_head, 0, length), key_sums);
        drain_sums(get_head(at, qkv_gradient, value_head, 0, length), value_sums);
    }
    RETURN(0);
}
