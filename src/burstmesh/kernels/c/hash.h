/* BLAKE3 for batches of kernels. The library's functions would each wait for the GIL again. */

enum { HASH_BYTES = 32, HASH_BLOCK_BYTES = 64, LEAF_BYTES = 1024, MAX_GROUP_LEAVES = 256 };
enum { LEAF_START = 1, LEAF_END = 2, PARENT_NODE = 4, ROOT_NODE = 8 };
enum { HASHED_PARTS = 3 };

static const uint32_t INITIAL_HASH[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A,
                                         0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};

INLINE Words rotate_words(Words words, int count) {
#if defined(__AVX2__) && LANES == 8
    if (count % 8 == 0) {
        const Words offsets = {0, 4, 8, 12, 0, 4, 8, 12};
        const uint32_t order = count == 8 ? 0x00030201 : 0x01000302;
        return (Words)_mm256_shuffle_epi8((__m256i)words, (__m256i)(offsets * 0x01010101 + order));
    }
#endif
    return words >> count | words << (32 - count);
}

/* One round: two halves of four independent mixes, on the columns and then on the diagonals. */
INLINE void mix_words(Words state[16], const Words message[16], const int order[16]) {
    UNROLL FOR(is_diagonal, 2) UNROLL FOR(half, 2) UNROLL FOR(i, 4) {
        Words *a = state + i, *b = state + 4 + (i + is_diagonal) % 4;
        Words *c = state + 8 + (i + 2 * is_diagonal) % 4, *d = state + 12 + (i + 3 * is_diagonal) % 4;
        *a += message[order[8 * is_diagonal + 2 * i + half]] + *b;
        *c += *d = rotate_words(*d ^ *a, half ? 8 : 16);
        *b = rotate_words(*b ^ *c, half ? 7 : 12);
    }
}

/* Hashes `count` nodes of `size` bytes each, one in each lane. Their blocks must be padded with
 * zeros. Leaves have consecutive indices from `first_leaf`. `hashes` may overlap the nodes. */
static void hash_nodes(uint8_t *hashes, const uint8_t *const nodes[LANES], int count, int size,
                       uint32_t first_leaf, uint32_t flags) {
    static const int permutation[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};
    const bool is_leaf = !(flags & PARENT_NODE);
    const Words zeros = {0};
    const uint8_t *sources[LANES];
    Words hash[8];
    FOR(lane, LANES) sources[lane] = nodes[MIN(lane, count - 1)];
    UNROLL FOR(i, 8) hash[i] = zeros + INITIAL_HASH[i];
    FOR_RANGE(offset, 0, MAX(size, 1), HASH_BLOCK_BYTES) {
        Words message[16], state[16];
        UNROLL FOR(part, 16 / LANES) {
            Floats rows[LANES];
            UNROLL FOR(lane, LANES) rows[lane] = ((const Floats *)(sources[lane] + offset))[part];
            store_transposed((Floats *)message + part * LANES, rows);
        }
        UNROLL FOR(lane, LANES)
            __builtin_prefetch((const char *)((uintptr_t)sources[lane] + offset + LANES * LEAF_BYTES));
        uint32_t block_flags = is_leaf && !offset ? LEAF_START : 0;
        if (offset + HASH_BLOCK_BYTES >= size) block_flags |= flags | (is_leaf ? LEAF_END : 0);
        UNROLL FOR(i, 8) state[i] = hash[i];
        UNROLL FOR(i, 4) state[8 + i] = zeros + INITIAL_HASH[i];
        state[12] = is_leaf ? (Words)LANE_INDICES + first_leaf : zeros, state[13] = zeros;
        state[14] = zeros + (uint32_t)MIN(HASH_BLOCK_BYTES, size - offset);
        state[15] = zeros + block_flags;
        int order[16], next_order[16];
        UNROLL FOR(i, 16) order[i] = i;
        UNROLL FOR(round, 7) {
            mix_words(state, message, order);
            UNROLL FOR(i, 16) next_order[i] = order[permutation[i]];
            UNROLL FOR(i, 16) order[i] = next_order[i];
        }
        UNROLL FOR(i, 8) hash[i] = state[i] ^ state[8 + i];
    }
    FOR(lane, count) FOR(i, 8) memcpy(hashes + lane * HASH_BYTES + 4 * i, &(uint32_t){hash[i][lane]}, 4);
}

/* Returns the leaf at `offset` of the concatenated `parts`. If no part holds all LEAF_BYTES of it,
 * that is `copy`, padded with zeros. */
static const uint8_t *read_leaf(const Argument *parts, int64_t offset, uint8_t *copy) {
    int64_t copied = 0;
    FOR(index, HASHED_PARTS) {
        const int64_t size = MIN(parts[index].size - offset, LEAF_BYTES - copied);
        if (size == LEAF_BYTES) return (const uint8_t *)parts[index].data + offset;
        if (size > 0) memcpy(copy + copied, (const uint8_t *)parts[index].data + offset, size);
        copied += MAX(size, 0), offset = MAX(offset - parts[index].size, 0);
    }
    memset(copy + copied, 0, LEAF_BYTES - copied);
    return copy;
}

/* Replaces the `count` nodes of one level of a tree by its root. */
static void merge_hashes(uint8_t *hashes, int count, uint32_t root_flag) {
    for (; count > 1; count -= count / 2) {
        FOR_VECTORS(first, count / 2) {
            const uint8_t *nodes[LANES];
            const int lane_count = MIN(LANES, count / 2 - first);
            FOR(lane, lane_count) nodes[lane] = hashes + 2 * HASH_BYTES * (first + lane);
            hash_nodes(hashes + HASH_BYTES * first, nodes, lane_count, 2 * HASH_BYTES, 0,
                       PARENT_NODE | (count == 2 ? root_flag : 0));
        }
        if (count % 2)
            memcpy(hashes + HASH_BYTES * (count / 2), hashes + HASH_BYTES * (count - 1), HASH_BYTES);
    }
}

/* Hashes the subtree of at most MAX_GROUP_LEAVES leaves. Not inlined: the recursion needs no copy
 * of its arrays. */
__attribute__((noinline)) static void hash_group(uint8_t *hash, const Argument *parts,
        int64_t first_leaf, int64_t size, uint32_t root_flag) {
    uint8_t hashes[MAX_GROUP_LEAVES * HASH_BYTES], copies[LANES][LEAF_BYTES];
    const int whole_count = size / LEAF_BYTES, count = MAX(1, (size + LEAF_BYTES - 1) / LEAF_BYTES);
    for (int first = 0, lane_count; first < count; first += lane_count) {
        const uint8_t *nodes[LANES];
        lane_count = MAX(1, MIN(LANES, whole_count - first));
        FOR(lane, lane_count)
            nodes[lane] = read_leaf(parts, (first_leaf + first + lane) * LEAF_BYTES, copies[lane]);
        hash_nodes(hashes + HASH_BYTES * first, nodes, lane_count,
                   MIN(LEAF_BYTES, size - first * LEAF_BYTES), first_leaf + first,
                   count == 1 ? root_flag : 0);
    }
    merge_hashes(hashes, count, root_flag);
    memcpy(hash, hashes, HASH_BYTES);
}

static void hash_subtree(uint8_t *hash, const Argument *parts, int64_t first_leaf, int64_t size,
                         uint32_t root_flag) {
    int64_t left_size = MAX_GROUP_LEAVES * LEAF_BYTES;
    if (size <= left_size) return hash_group(hash, parts, first_leaf, size, root_flag);
    while (2 * left_size < size) left_size *= 2;
    uint8_t children[2 * HASH_BYTES];
    hash_subtree(children, parts, first_leaf, left_size, 0);
    hash_subtree(children + HASH_BYTES, parts, first_leaf + left_size / LEAF_BYTES, size - left_size, 0);
    merge_hashes(children, 2, root_flag);
    memcpy(hash, children, HASH_BYTES);
}

/* (digest, parts...): hashes the concatenation of HASHED_PARTS buffers. */
KERNEL(hash_parts, "Bbbb") {
    const int64_t size = arguments[1].size + arguments[2].size + arguments[3].size;
    REQUIRE(arguments[0].size == HASH_BYTES && size / LEAF_BYTES < INT32_MAX);
    hash_subtree(arguments[0].data, arguments + 1, 0, size, ROOT_NODE);
    RETURN(0);
}
