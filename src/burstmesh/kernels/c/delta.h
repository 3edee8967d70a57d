/* A weight delta (transfer/weight_coding.py) before compression.
 *
 * Each difference of two 16-bit words has a nibble. One beyond +-7 also has a byte, and one beyond
 * +-127 also a word. A nibble or byte of 0 is the escape to the next size. The buffer is padded to
 * blocks of 128 words, whose words i and i + 64 share a byte, unless both are padding. All nibbles
 * come first, then all bytes, all words, and the buffer's size in 8 bytes.
 */
enum { DELTA_BLOCK_WORDS = 128, DELTA_BLOCK_BYTES = 2 * DELTA_BLOCK_WORDS, NIBBLE_BIAS = 8, BYTE_BIAS = 128 };

INLINE int64_t count_nibble_bytes(int64_t size) {
    return size / DELTA_BLOCK_BYTES * 64 + MIN(64, (size % DELTA_BLOCK_BYTES + 1) / 2);
}

/* Returns a bit for each of 64 bytes whose nibble at `shift` is 0. */
INLINE uint64_t find_escapes(const uint8_t *nibbles, int shift) {
    const uint64_t ones = 0x0101010101010101;
    uint64_t mask = 0, group;
    for (int i = 0; i < 8; i++) {
        memcpy(&group, nibbles + 8 * i, 8);
        group = ((group >> shift & 15 * ones) + 15 * ones) >> 4 & ones;
        mask |= group * 0x0102040810204080 >> 56 << 8 * i;
    }
    return ~mask;
}

INLINE uint8_t get_nibble(uint16_t difference) {
    difference += NIBBLE_BIAS;
    return difference < 16 ? difference : 0;
}

/* (delta size, delta, base, buffer). A byte of nibbles has up to 6 of escapes. */
KERNEL(split_delta, "LBbb") {
    const int64_t size = arguments[2].size, nibble_bytes = count_nibble_bytes(size);
    REQUIRE(arguments[0].size == 1 && arguments[3].size == size && arguments[1].size >= 7 * nibble_bytes + 8);
    uint8_t nibbles[64], *bytes = arguments[1].data + nibble_bytes;
    Word16 *first_word = (Word16 *)(bytes + 2 * nibble_bytes), *words = first_word;
    for (int64_t start = 0; start < size; start += DELTA_BLOCK_BYTES) {
        uint16_t padded[2][DELTA_BLOCK_WORDS], differences[DELTA_BLOCK_WORDS];
        const Word16 *old = arguments[2].data + start, *new = arguments[3].data + start;
        if (size - start < DELTA_BLOCK_BYTES) {
            memset(padded, 0, sizeof padded);
            old = memcpy(padded[0], old, size - start), new = memcpy(padded[1], new, size - start);
        }
        for (int i = 0; i < DELTA_BLOCK_WORDS; i++) differences[i] = new[i] - old[i];
        for (int i = 0; i < 64; i++)
            nibbles[i] = get_nibble(differences[i]) | get_nibble(differences[i + 64]) << 4;
        if (size - start >= DELTA_BLOCK_BYTES) memcpy(arguments[1].data + start / 4, nibbles, 64);
        else memcpy(arguments[1].data + start / 4, nibbles, nibble_bytes - start / 4);
        for (int half = 0; half < 2; half++)
            for (uint64_t mask = find_escapes(nibbles, 4 * half); mask; mask &= mask - 1) {
                uint16_t biased = differences[64 * half + __builtin_ctzll(mask)] + BYTE_BIAS;
                uint8_t byte = biased < 256 ? biased : 0;
                *bytes++ = byte, *words = biased, words += !byte;
            }
    }
    memmove(bytes, first_word, 2 * (words - first_word));
    memcpy(bytes += 2 * (words - first_word), &size, 8);
    *(int64_t *)arguments[0].data = bytes + 8 - (uint8_t *)arguments[1].data;
    RETURN(0);
}

/* (output, base, delta). `output` may be `base`. A delta of another size writes nothing. */
KERNEL(join_delta, "Bbb") {
    const int64_t size = arguments[0].size, nibble_bytes = count_nibble_bytes(size);
    const int64_t delta_size = arguments[2].size - 8;
    REQUIRE(arguments[1].size == size);
    if (delta_size < nibble_bytes || memcmp(arguments[2].data + delta_size, &size, 8)) RETURN(-1);
    const uint8_t *nibbles = arguments[2].data, *bytes = nibbles + nibble_bytes;
    int64_t byte_count = 0, word_count = 0;
    for (int64_t i = 0; i < nibble_bytes; i++)
        byte_count += (uint8_t)(!(nibbles[i] & 15) + !(nibbles[i] >> 4));
    if (nibble_bytes + byte_count > delta_size) RETURN(-1);
    for (int64_t i = 0; i < byte_count; i++) word_count += !bytes[i];
    if (nibble_bytes + byte_count + 2 * word_count != delta_size) RETURN(-1);
    const Word16 *words = (const Word16 *)(bytes + byte_count);
    uint8_t last_nibbles[64];
    for (int64_t start = 0; start < size; start += DELTA_BLOCK_BYTES, nibbles += 64) {
        uint16_t differences[DELTA_BLOCK_WORDS], padded[DELTA_BLOCK_WORDS] = {0};
        if (nibble_bytes - start / 4 < 64)
            nibbles = memcpy(memset(last_nibbles, 17 * NIBBLE_BIAS, 64), nibbles, nibble_bytes - start / 4);
        for (int i = 0; i < 64; i++) {
            differences[i] = (nibbles[i] & 15) - NIBBLE_BIAS;
            differences[i + 64] = (nibbles[i] >> 4) - NIBBLE_BIAS;
        }
        for (int half = 0; half < 2; half++)
            for (uint64_t mask = find_escapes(nibbles, 4 * half); mask; mask &= mask - 1, bytes++)
                differences[64 * half + __builtin_ctzll(mask)] = (*bytes ? *bytes : *words++) - BYTE_BIAS;
        const Word16 *old = arguments[1].data + start;
        const bool is_whole = size - start >= DELTA_BLOCK_BYTES;
        if (!is_whole) old = memcpy(padded, old, size - start);
        for (int i = 0; i < DELTA_BLOCK_WORDS; i++) differences[i] += old[i];
        if (is_whole) memcpy(arguments[0].data + start, differences, DELTA_BLOCK_BYTES);
        else memcpy(arguments[0].data + start, differences, size - start);
    }
    RETURN(0);
}
