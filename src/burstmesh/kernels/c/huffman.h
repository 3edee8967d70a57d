/* The entropy coder of weight deltas and of sums between peers. A library's would release the GIL
 * for each payload, and could not be in a batch of kernels (journal/peer-data-path.md).
 *
 * Each block of bytes begins with its kind. A Huffman block continues with the 16-bit size of each
 * stream, a bit for each byte that occurs, a nibble for the length of each one's canonical code, the
 * streams and 8 bytes of padding.
 * A stream codes a quarter of the block, from its lowest bit on. The last one has the remainder too.
 */
enum { CODER_BLOCK_BYTES = 1 << 17, MAX_CODE_BITS = 11, CODE_COUNT = 1 << MAX_CODE_BITS };
enum { STREAM_COUNT = 4, CODES_PER_WORD = 5, CODER_HEADER_BYTES = 2 * STREAM_COUNT + 32 };
enum { RAW_BLOCK, CONSTANT_BLOCK, HUFFMAN_BLOCK };
typedef uint16_t Word16 __attribute__((aligned(1), may_alias));
typedef uint32_t Word32 __attribute__((aligned(1), may_alias));
typedef uint64_t Word64 __attribute__((aligned(1), may_alias));

static int compare_words(const void *a, const void *b) {
    return *(const int32_t *)a - *(const int32_t *)b;
}

/* Returns the bits of all codes, or 0 if only one byte occurs. Rare bytes count as more frequent,
 * until no code exceeds MAX_CODE_BITS. */
static int64_t find_code_lengths(const uint32_t counts[256], int size, uint8_t lengths[256]) {
    int32_t leaves[256], weights[511], leaf_count = 0;
    uint16_t parents[511], depths[511];
    FOR(byte, 256) if (counts[byte]) leaves[leaf_count++] = counts[byte] << 8 | byte;
    qsort(leaves, leaf_count, sizeof *leaves, compare_words);
    for (int min_weight = size / (2 * CODE_COUNT) + 1;; min_weight += min_weight / 2 + 1) {
        int leaf = 0, inner = leaf_count, root = 2 * leaf_count - 2;
        FOR(i, leaf_count) weights[i] = MAX(leaves[i] >> 8, min_weight);
        for (int node = leaf_count; node <= root; node++) {
            weights[node] = 0;
            FOR(side, 2) { /* The leaves and the inner nodes are two queues of rising weights. */
                const bool is_leaf = leaf < leaf_count && (inner == node || weights[leaf] <= weights[inner]);
                const int child = is_leaf ? leaf++ : inner++;
                parents[child] = node, weights[node] += weights[child];
            }
        }
        depths[root] = 0;
        for (int node = root - 1; node >= 0; node--) depths[node] = depths[parents[node]] + 1;
        if (depths[0] <= MAX_CODE_BITS) break;
    }
    int64_t bit_count = 0;
    FOR(i, leaf_count) bit_count += (leaves[i] >> 8) * (lengths[leaves[i] & 255] = depths[i]);
    return bit_count;
}

/* Returns false unless `lengths` form a complete prefix code. A code's first bit is its lowest. */
static bool assign_codes(const uint8_t lengths[256], uint32_t codes[256]) {
    uint32_t starts[17] = {0};
    FOR(byte, 256) if (lengths[byte]) starts[lengths[byte] + 1] += 1 << 16 >> lengths[byte];
    FOR(length, 16) starts[length + 1] += starts[length];
    if (starts[MAX_CODE_BITS + 1] != 1 << 16 || starts[16] != 1 << 16) return false;
    FOR(byte, 256) {
        codes[byte] = 0;
        FOR(bit, lengths[byte]) codes[byte] |= (starts[lengths[byte]] >> (15 - bit) & 1) << bit;
        starts[lengths[byte]] += 1 << 16 >> lengths[byte];
    }
    return true;
}

/* Returns the end of the block, which has at most `size` + 1 bytes. */
static uint8_t *encode_block(uint8_t *output, const uint8_t *input, int size) {
    uint32_t counts[4][256] = {0}, codes[256];
    uint8_t lengths[256] = {0};
    for (int i = 0; i < size / 4; i++) UNROLL FOR(lane, 4) counts[lane][input[4 * i + lane]]++;
    FOR(i, size % 4) counts[0][input[size - 1 - i]]++;
    FOR(byte, 256) counts[0][byte] += counts[1][byte] + counts[2][byte] + counts[3][byte];
    const int64_t bit_count = find_code_lengths(counts[0], size, lengths);
    if (!bit_count) return output[0] = CONSTANT_BLOCK, output[1] = input[0], output + 2;
    int code_count = 0;
    FOR(byte, 256) code_count += lengths[byte] > 0;
    const int header_bytes = CODER_HEADER_BYTES + (code_count + 1) / 2;
    if (header_bytes + bit_count / 8 + STREAM_COUNT + 8 >= size)
        return *output++ = RAW_BLOCK, (uint8_t *)memcpy(output, input, size) + size;
    *output++ = HUFFMAN_BLOCK;
    assign_codes(lengths, codes);
    Word16 *stream_sizes = memset(output, 0, header_bytes);
    for (int byte = 0, index = 0; byte < 256; index += lengths[byte++] > 0) {
        output[2 * STREAM_COUNT + byte / 8] |= (lengths[byte] > 0) << byte % 8;
        output[CODER_HEADER_BYTES + index / 2] |= lengths[byte] << index % 2 * 4;
    }
    output += header_bytes;
    FOR(stream, STREAM_COUNT) {
        const uint8_t *start = output;
        const uint8_t *end = input + size / STREAM_COUNT + (stream == STREAM_COUNT - 1) * (size % STREAM_COUNT);
        uint64_t bits = 0, length = 0;
#define PUT_CODES(count)                                                                    \
    for (; end - input >= count; output += length / 8, bits >>= length & ~7, length %= 8) { \
        UNROLL FOR(i, count) bits |= (uint64_t)codes[*input] << length, length += lengths[*input++]; \
        *(Word64 *)output = bits;                                                           \
    }
        PUT_CODES(CODES_PER_WORD) PUT_CODES(1)
        stream_sizes[stream] = (output += length > 0) - start;
    }
    return (uint8_t *)memset(output, 0, 8) + 8;
}

/* Returns the end of the block, or NULL if it is malformed or does not end by `end`. */
static const uint8_t *decode_block(uint8_t *output, int size, const uint8_t *input, const uint8_t *end) {
    const int kind = input < end ? *input++ : -1;
    if (kind == RAW_BLOCK && end - input >= size) return memcpy(output, input, size), input + size;
    if (kind == CONSTANT_BLOCK && input < end) return memset(output, *input, size), input + 1;
    if (kind != HUFFMAN_BLOCK || end - input < CODER_HEADER_BYTES) return NULL;
    uint8_t lengths[256] = {0};
    uint32_t codes[256];
    uint16_t table[CODE_COUNT]; /* By the next bits: a byte, above its code's length. */
    int code_count = 0;
    FOR(byte, 256) if (input[2 * STREAM_COUNT + byte / 8] >> byte % 8 & 1) {
        if (end - input <= CODER_HEADER_BYTES + code_count / 2) return NULL;
        lengths[byte] = input[CODER_HEADER_BYTES + code_count / 2] >> code_count % 2 * 4 & 15, code_count++;
    }
    uint64_t positions[STREAM_COUNT], stops[STREAM_COUNT], last = 0;
    FOR(i, STREAM_COUNT) positions[i] = 8 * last, stops[i] = last += ((const Word16 *)input)[i];
    input += CODER_HEADER_BYTES + (code_count + 1) / 2;
    if (!assign_codes(lengths, codes) || last + 8 > (uint64_t)(end - input)) return NULL;
    FOR(byte, 256) if (lengths[byte])
        FOR_RANGE(bits, codes[byte], CODE_COUNT, 1 << lengths[byte]) table[bits] = byte << 8 | lengths[byte];
    const int64_t stream_size = size / STREAM_COUNT;
    int64_t index = 0;
#define FOR_STREAMS(first) UNROLL FOR_RANGE(stream, first, STREAM_COUNT, 1)
    /* A sentinel above the loaded bits shows how many of them the codes have taken. Plain stores
     * would be vectorized, which is slower. */
#define GET_CODES(count, first_stream, stop)                                                     \
    for (uint64_t bits[STREAM_COUNT]; index + count <= (stop); index += count) {                 \
        FOR_STREAMS(first_stream) {                                                              \
            bits[stream] = *(const Word64 *)(input + MIN(positions[stream] / 8, last));          \
            bits[stream] = bits[stream] >> positions[stream] % 8 | UINT64_C(1) << 63;            \
        }                                                                                        \
        UNROLL FOR(i, count) FOR_STREAMS(first_stream) {                                         \
            const uint32_t entry = table[bits[stream] % CODE_COUNT];                             \
            bits[stream] >>= entry % 64;                                                         \
            ((volatile uint8_t *)output)[stream * stream_size + index + i] = entry >> 8;         \
        }                                                                                        \
        FOR_STREAMS(first_stream) positions[stream] += __builtin_clzll(bits[stream]);            \
    }
    GET_CODES(CODES_PER_WORD, 0, stream_size) GET_CODES(1, 0, stream_size)
    GET_CODES(1, STREAM_COUNT - 1, stream_size + size % STREAM_COUNT)
    FOR(i, STREAM_COUNT) if ((positions[i] + 7) / 8 != stops[i]) return NULL;
    return input + last + 8;
}

INLINE int64_t get_max_coded_bytes(int64_t size) { return size + size / CODER_BLOCK_BYTES + 1; }

static uint8_t *encode_blocks(uint8_t *output, const uint8_t *input, int64_t size) {
    for (int64_t start = 0; start < size; start += CODER_BLOCK_BYTES)
        output = encode_block(output, input + start, MIN(CODER_BLOCK_BYTES, size - start));
    return output;
}

static const uint8_t *decode_blocks(uint8_t *output, int64_t size, const uint8_t *input, const uint8_t *end) {
    for (int64_t start = 0; input && start < size; start += CODER_BLOCK_BYTES)
        input = decode_block(output + start, MIN(CODER_BLOCK_BYTES, size - start), input, end);
    return input;
}

/* (size, frame, data). `size` counts the bytes of `data` before the call, and then those of `frame`:
 * that first count in 32 bits, and the blocks. */
KERNEL(compress_bytes, "LBb") {
    int64_t *size = arguments[0].data;
    REQUIRE(arguments[0].size == 1 && 0 <= *size && *size <= MIN(arguments[2].size, UINT32_MAX));
    REQUIRE(arguments[1].size >= 4 + get_max_coded_bytes(*size));
    uint8_t *frame = arguments[1].data;
    *(Word32 *)frame = *size;
    *size = encode_blocks(frame + 4, arguments[2].data, *size) - frame;
    RETURN(0);
}

/* (data, frame). Returns the size of the data. */
KERNEL(decompress_bytes, "Bb") {
    const uint8_t *frame = arguments[1].data, *end = frame + arguments[1].size;
    if (end - frame < 4) RETURN(-1);
    const int64_t size = *(const Word32 *)frame;
    RETURN(size <= arguments[0].size && decode_blocks(arguments[0].data, size, frame + 4, end) == end ? size : -1);
}

/* (output, input) */
KERNEL(copy_bytes, "Bb") {
    REQUIRE(arguments[0].size == arguments[1].size);
    memmove(arguments[0].data, arguments[1].data, arguments[0].size);
    RETURN(0);
}
