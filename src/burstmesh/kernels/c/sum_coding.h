/* The entropy coding of mesh/sum_coding.py. A coded sum holds the packed size in 32 bits, the coded
 * widths, the other planes, and the coded CODED_PLANES planes below the sign of all blocks that have
 * them, XORed with the sign. A byte of those has both bits of four values, which are correlated.
 */
enum { CODED_PLANES = 2, MALFORMED_WIDTH = 65 };

INLINE int64_t count_coded_blocks(const uint8_t *widths, int64_t block_count) {
    int64_t count = 0;
    for (int64_t i = 0; i < block_count; i++) count += widths[i] > CODED_PLANES;
    return count;
}

/* Copies the planes from `packed` to `coded` and `others`, or back. */
INLINE void move_planes(const uint8_t *widths, int64_t block_count, Plane *packed, Plane *coded,
                        Plane *others, bool is_split) {
    for (int64_t block = 0; block < block_count; block++) {
        const int width = widths[block], is_coded = width > CODED_PLANES;
        const int low_count = width - is_coded * (CODED_PLANES + 1);
        for (int i = 0; i < low_count; i++)
            if (is_split) others[i] = packed[i];
            else packed[i] = others[i];
        if (is_coded) {
            const uint64_t sign = is_split ? packed[width - 1] : others[low_count];
            *(is_split ? others + low_count : packed + width - 1) = sign;
            const Plane *source = is_split ? packed + low_count : coded;
            uint64_t first = source[0] ^ is_split * sign, second = source[1] ^ is_split * sign;
            const uint64_t changes = (first >> 4 ^ second) & 0x0f0f0f0f0f0f0f0f;
            Plane *target = is_split ? coded : packed + low_count;
            target[0] = first ^ changes << 4 ^ !is_split * sign;
            target[1] = second ^ changes ^ !is_split * sign;
        }
        packed += width, others += low_count + is_coded, coded += CODED_PLANES * is_coded;
    }
}

/* (coded size, coded, scratch, packed, size). The coded size is 0 if `packed` is empty or malformed. */
KERNEL(encode_sum, "LBBbi") {
    const int64_t block_count = arguments[4].integer / BLOCK_SIZE, packed_size = arguments[3].size;
    int64_t *coded_size = arguments[0].data;
    uint8_t *coded = arguments[1].data, *packed = arguments[3].data;
    REQUIRE(arguments[0].size == 1 && arguments[1].size >= 5 + get_max_coded_bytes(packed_size));
    REQUIRE(arguments[2].size >= packed_size && packed_size <= UINT32_MAX);
    Reader reader;
    *coded_size = 0;
    if (!packed_size || !open_reader(&reader, arguments + 3, 1, block_count)) RETURN(0);
    const int64_t plane_bytes = CODED_PLANES * PLANE_BYTES * count_coded_blocks(packed, block_count);
    *(Word32 *)coded = packed_size;
    uint8_t *others = encode_blocks(coded + 4, packed, block_count);
    move_planes(packed, block_count, (Plane *)(packed + block_count), arguments[2].data, (Plane *)others, true);
    *coded_size = encode_blocks(others + packed_size - block_count - plane_bytes, arguments[2].data, plane_bytes) - coded;
    RETURN(0);
}

/* (packed, scratch, coded, size). A malformed coding gives a malformed sum, so a batch continues. */
KERNEL(decode_sum, "BBbi") {
    const int64_t block_count = arguments[3].integer / BLOCK_SIZE, packed_size = arguments[0].size;
    REQUIRE(0 < block_count && block_count <= packed_size && packed_size <= arguments[1].size && arguments[2].size >= 4);
    uint8_t *packed = arguments[0].data;
    const uint8_t *end = arguments[2].data + arguments[2].size;
    const uint8_t *others = decode_blocks(packed, block_count, arguments[2].data + 4, end);
    Reader reader;
    if (others && open_reader(&reader, arguments, 1, block_count)) {
        const int64_t plane_bytes = CODED_PLANES * PLANE_BYTES * count_coded_blocks(packed, block_count);
        const int64_t other_bytes = packed_size - block_count - plane_bytes;
        if (other_bytes <= end - others && decode_blocks(arguments[1].data, plane_bytes, others + other_bytes, end) == end) {
            move_planes(packed, block_count, (Plane *)(packed + block_count), arguments[1].data, (Plane *)others, false);
            RETURN(0);
        }
    }
    packed[0] = MALFORMED_WIDTH;
    RETURN(0);
}
