/* Reading and writing packed integers, 64 values at a time (docs/internals/numerics.md).
 *
 * A digit is 16 bits of every value of a block, stored as 16 bit planes. Whole digits are always
 * read and written, so that widths cost no branches: the planes past a block's width belong to
 * the next block. Narrow blocks are held in 32-bit lanes, and wide ones in 64-bit arrays.
 */
enum {
    BLOCK_SIZE = 64,
    VECTORS = BLOCK_SIZE / LANES,
    QUARTER = VECTORS / 4, /* the vectors in 64 bytes */
    WORDS = LANES / 2,     /* the 64-bit words in a vector */
    PLANE_BYTES = BLOCK_SIZE / 8,
    DIGIT_BYTES = 16 * PLANE_BYTES,
    DIGIT_VECTORS = 16 / WORDS,
    MAX_BLOCK_BYTES = 64 * PLANE_BYTES,
    MAX_TERMS = 8,
    NARROW_WIDTH = 29, /* MAX_TERMS values of this width add up within 32 bits */
    SLICED_WIDTH = 13, /* and of this width within one digit */
};

typedef int32_t Integers __attribute__((vector_size(4 * LANES), aligned(1)));
typedef uint64_t Planes __attribute__((vector_size(4 * LANES), aligned(1)));

#define FOR_EACH(index, count) _Pragma("GCC unroll 16") for (int index = 0; index < (count); index++)
#define SELECT_BITS(mask, a, b) (((a) & (mask)) | ((b) & ~(mask)))

/* Returns the lanes at `indices` of `a` followed by `b`. GCC does not fold the loop by itself. */
INLINE Planes shuffle_planes(Planes a, Planes b, Planes indices) {
#ifdef __clang__
    FOR_EACH(i, WORDS) indices[i] = indices[i] < WORDS ? a[indices[i]] : b[indices[i] - WORDS];
    return indices;
#else
    return __builtin_shuffle(a, b, indices);
#endif
}

/* Exchanges the index of each of 8 words with the index of a bit within its byte. */
INLINE void transpose_bits(Planes words[QUARTER]) {
    FOR_EACH(stage, 3) {
        const int distance = 1 << stage;
        const uint64_t low_bits = UINT64_MAX / ((1 << distance) + 1);
        Planes results[QUARTER];
        FOR_EACH(vector, QUARTER) {
            Planes partner = words[vector ^ distance / WORDS], indices = {0}, kept = {0};
            FOR_EACH(word, WORDS) {
                bool is_upper = (vector * WORDS + word) & distance;
                indices[word] = (word ^ distance) % WORDS + is_upper * WORDS;
                kept[word] = is_upper ? ~low_bits : low_bits;
            }
            Planes moved = shuffle_planes(partner << distance, partner >> distance, indices);
            results[vector] = SELECT_BITS(kept, words[vector], moved);
        }
        FOR_EACH(vector, QUARTER) words[vector] = results[vector];
    }
}

/* Stores bits `shift` to `shift` + 15 of `values`. */
INLINE void store_digit(const Words values[VECTORS], int shift, uint8_t *output) {
    Planes low[QUARTER], high[QUARTER];
    FOR_EACH(i, QUARTER) {
        Words even = SELECT_BITS(0xffffu, values[i] >> shift, values[2 * QUARTER + i] << (16 - shift));
        Words odd = SELECT_BITS(
            0xffffu, values[QUARTER + i] >> shift, values[3 * QUARTER + i] << (16 - shift));
        low[i] = (Planes)SELECT_BITS(0xff00ffu, even, odd << 8);
        high[i] = (Planes)SELECT_BITS(0xff00ffu, even >> 8, odd);
    }
    transpose_bits(low);
    transpose_bits(high);
    FOR_EACH(i, QUARTER) ((Planes *)output)[i] = low[i];
    FOR_EACH(i, QUARTER) ((Planes *)output)[QUARTER + i] = high[i];
}

/* Loads a digit into the upper halves of `values`. Their lower halves are unspecified. */
INLINE void load_digit(const uint8_t *input, Words values[VECTORS]) {
    Planes low[QUARTER], high[QUARTER];
    FOR_EACH(i, QUARTER) low[i] = ((const Planes *)input)[i];
    FOR_EACH(i, QUARTER) high[i] = ((const Planes *)input)[QUARTER + i];
    transpose_bits(low);
    transpose_bits(high);
    FOR_EACH(i, QUARTER) {
        values[2 * QUARTER + i] = SELECT_BITS(0xff00ffu, (Words)low[i], (Words)high[i] << 8);
        values[3 * QUARTER + i] = SELECT_BITS(0xff00ffu, (Words)low[i] >> 8, (Words)high[i]);
        values[i] = values[2 * QUARTER + i] << 16;
        values[QUARTER + i] = values[3 * QUARTER + i] << 16;
    }
}

INLINE void load_two_digits(const uint8_t *input, Words values[VECTORS]) {
    Words upper[VECTORS];
    load_digit(input, values);
    load_digit(input + DIGIT_BYTES, upper);
    FOR_EACH(i, VECTORS) values[i] = SELECT_BITS(0xffffu, values[i] >> 16, upper[i]);
}

INLINE uint32_t or_lanes(Words vector) {
    uint32_t lanes[LANES], result = 0;
    memcpy(lanes, &vector, sizeof vector);
    _Pragma("GCC unroll 1") for (int lane = 0; lane < LANES; lane++) result |= lanes[lane];
    return result;
}

/* Requests the `byte_count` bytes that a sequential pass will reach soon after `address`. */
INLINE void prefetch_ahead(const void *address, int byte_count) {
    FOR_EACH(line, byte_count / 64)
        __builtin_prefetch((const void *)((uintptr_t)address + 2048 + 64 * line));
}

/* Reads the sum of up to MAX_TERMS packed buffers, block after block. */
typedef struct {
    int term_count;
    struct { const uint8_t *widths, *planes, *end; } terms[MAX_TERMS];
} Reader;

INLINE int64_t count_planes(const uint8_t *widths, int64_t block_count) {
    int64_t plane_count = 0;
    FOR_RANGE(first, 0, block_count, 256) {
        uint16_t partial_count = 0; /* A narrow sum vectorizes better. */
        FOR(block, MIN(256, block_count - first)) partial_count += widths[first + block];
        plane_count += partial_count;
    }
    return plane_count;
}

/* Returns false unless each of the `count` buffers is empty or holds exactly `block_count` blocks. */
static bool open_reader(Reader *reader, const Argument *buffers, int count, int64_t block_count) {
    reader->term_count = 0;
    for (const Argument *buffer = buffers; buffer < buffers + count; buffer++) {
        if (buffer->size == 0) continue;
        if (block_count < 0 || buffer->size < block_count) return false;
        const uint8_t *widths = buffer->data;
        int64_t plane_count = count_planes(widths, block_count);
        uint8_t max_width = 0;
        for (int64_t block = 0; block < block_count; block++)
            max_width = MAX(max_width, widths[block]);
        if (max_width > 64 || buffer->size != block_count + plane_count * PLANE_BYTES) return false;
        reader->terms[reader->term_count++] =
            (typeof(reader->terms[0])){widths, widths + block_count, widths + buffer->size};
    }
    return true;
}

/* Consumes the first `block_count` blocks of a reader that has just been opened. */
static void skip_blocks(Reader *reader, int64_t block_count) {
    for (int term = 0; term < reader->term_count; term++)
        reader->terms[term].planes +=
            PLANE_BYTES * count_planes(reader->terms[term].widths, block_count);
}

/* Consumes a block of `term`, and returns its planes with MAX_BLOCK_BYTES readable. */
INLINE const uint8_t *take_planes(Reader *reader, int term, int width, uint8_t *padded_copy) {
    const uint8_t *planes = reader->terms[term].planes;
    reader->terms[term].planes += width * PLANE_BYTES;
    prefetch_ahead(planes, DIGIT_BYTES);
    if (__builtin_expect(reader->terms[term].end - planes >= MAX_BLOCK_BYTES, 1)) return planes;
    return memcpy(memset(padded_copy, 0, MAX_BLOCK_BYTES), planes, width * PLANE_BYTES);
}

INLINE int get_max_width(const Reader *reader, int64_t block) {
    int width = 0;
    for (int term = 0; term < reader->term_count; term++)
        width = MAX(width, reader->terms[term].widths[block]);
    return width;
}

/* Adds `block`, which must be at most NARROW_WIDTH wide, to `sums`. */
INLINE void add_narrow_block(Reader *reader, int64_t block, Integers sums[VECTORS]) {
    for (int term = 0; term < reader->term_count; term++) {
        int width = reader->terms[term].widths[block];
        if (width == 0) continue;
        uint8_t padded_copy[MAX_BLOCK_BYTES];
        const uint8_t *planes = take_planes(reader, term, width, padded_copy);
        Words values[VECTORS];
        if (width <= 16) load_digit(planes, values);
        else load_two_digits(planes, values);
        FOR_EACH(i, VECTORS) sums[i] += (Integers)(values[i] << (-width & 15)) >> (32 - width);
    }
}

/* Adds `block` to `sums`, modulo 2^64. */
static void add_wide_block(Reader *reader, int64_t block, int64_t sums[BLOCK_SIZE]) {
    for (int term = 0; term < reader->term_count; term++) {
        int width = reader->terms[term].widths[block];
        if (width == 0) continue;
        uint8_t padded_copy[MAX_BLOCK_BYTES];
        const uint8_t *planes = take_planes(reader, term, width, padded_copy);
        uint32_t low[BLOCK_SIZE], high[BLOCK_SIZE];
        load_two_digits(planes, (Words *)low);
        load_two_digits(planes + 2 * DIGIT_BYTES, (Words *)high);
        for (int i = 0; i < BLOCK_SIZE; i++) {
            int64_t aligned = ((uint64_t)high[i] << 32 | low[i]) << (64 - width);
            sums[i] += (uint64_t)(aligned >> (64 - width));
        }
    }
}

typedef struct { uint8_t *start, *widths, *planes; } Writer;

/* Returns false unless `buffer` has room for `block_count` blocks of any width. */
INLINE bool open_writer(Writer *writer, const Argument *buffer, int64_t block_count) {
    if (block_count < 0 || buffer->size / (1 + MAX_BLOCK_BYTES) < block_count) return false;
    *writer = (Writer){buffer->data, buffer->data, (uint8_t *)buffer->data + block_count};
    return true;
}

/* `sign_changes` is the OR of every value XOR twice that value. */
INLINE int append_width(Writer *writer, uint64_t sign_changes) {
    int width = sign_changes ? 64 - __builtin_clzll(sign_changes) : 0;
    *writer->widths++ = width;
    writer->planes += width * PLANE_BYTES;
    return width;
}

INLINE void write_narrow_block(Writer *writer, const Integers integers[VECTORS]) {
    Words values[VECTORS], sign_changes = {0};
    FOR_EACH(i, VECTORS) values[i] = (Words)integers[i];
    FOR_EACH(i, VECTORS) sign_changes |= values[i] ^ values[i] << 1;
    uint8_t *planes = writer->planes;
    store_digit(values, 0, planes);
    if (append_width(writer, or_lanes(sign_changes)) > 16)
        store_digit(values, 16, planes + DIGIT_BYTES);
}

/* Moves each plane of a digit `distance` planes up, which multiplies its values by 2^`distance`. */
INLINE void shift_planes(const Planes digit[DIGIT_VECTORS], int distance, Planes result[DIGIT_VECTORS]) {
    Planes indices = {0}, zero = {0};
    FOR_EACH(word, WORDS) indices[word] = word + WORDS - distance % WORDS;
    FOR_EACH(i, DIGIT_VECTORS) {
        int upper = i - distance / WORDS;
        result[i] = shuffle_planes(
            upper > 0 ? digit[upper - 1] : zero, upper >= 0 ? digit[upper] : zero, indices);
    }
}

/* Returns a mask in which bit i is set if plane i of `a` differs from that of `b`. */
INLINE uint32_t compare_planes(Planes a, Planes b) {
#ifdef __AVX512F__
    return _mm512_cmpneq_epi64_mask((__m512i)a, (__m512i)b);
#elif LANES == 8
    return _mm256_movemask_pd((__m256d)(a != b));
#else
    uint32_t mask = 0;
    FOR_EACH(word, WORDS) mask |= (uint32_t)(a[word] != b[word]) << word;
    return mask;
#endif
}

/* Writes the sum of `block`, which must be at most SLICED_WIDTH wide. It is added in its bit planes,
 * with carry-save adders and one Kogge-Stone adder, so no term is transposed. */
INLINE void add_sliced_block(Reader *reader, int64_t block, Writer *writer) {
    static const uint64_t masks[32] = {[0 ... 15] = UINT64_MAX};
    Planes sums[DIGIT_VECTORS] = {0}, carries[DIGIT_VECTORS] = {0}, generated[DIGIT_VECTORS];
    for (int term = 0; term < reader->term_count; term++) {
        int width = reader->terms[term].widths[block];
        if (width == 0) continue;
        uint8_t padded_copy[MAX_BLOCK_BYTES];
        const uint8_t *planes = take_planes(reader, term, width, padded_copy);
        uint64_t signs;
        memcpy(&signs, planes + (width - 1) * PLANE_BYTES, PLANE_BYTES);
        FOR_EACH(i, DIGIT_VECTORS) {
            Planes mask = ((const Planes *)(masks + 16 - width))[i];
            Planes addend = SELECT_BITS(mask, ((const Planes *)planes)[i], signs);
            generated[i] = SELECT_BITS(sums[i] ^ carries[i], addend, sums[i]);
            sums[i] ^= carries[i] ^ addend;
        }
        shift_planes(generated, 1, carries);
    }
    Planes propagated[DIGIT_VECTORS], shifted[DIGIT_VECTORS];
    FOR_EACH(i, DIGIT_VECTORS) {
        generated[i] = sums[i] & carries[i];
        propagated[i] = sums[i] ^= carries[i];
    }
    FOR_EACH(stage, 4) {
        shift_planes(generated, 1 << stage, shifted);
        FOR_EACH(i, DIGIT_VECTORS) generated[i] |= propagated[i] & shifted[i];
        shift_planes(propagated, 1 << stage, shifted);
        FOR_EACH(i, DIGIT_VECTORS) propagated[i] &= shifted[i];
    }
    shift_planes(generated, 1, carries);
    FOR_EACH(i, DIGIT_VECTORS) ((Planes *)writer->planes)[i] = sums[i] ^= carries[i];
    shift_planes(sums, 1, shifted);
    uint32_t sign_changes = 0;
    FOR_EACH(i, DIGIT_VECTORS) sign_changes |= compare_planes(sums[i], shifted[i]) << i * WORDS;
    append_width(writer, sign_changes);
}

INLINE void write_wide_block(Writer *writer, const int64_t values[BLOCK_SIZE]) {
    uint32_t halves[2][BLOCK_SIZE];
    uint64_t sign_changes = 0;
    for (int i = 0; i < BLOCK_SIZE; i++) {
        sign_changes |= values[i] ^ (uint64_t)values[i] << 1;
        halves[0][i] = values[i];
        halves[1][i] = values[i] >> 32;
    }
    uint8_t *planes = writer->planes;
    int width = append_width(writer, sign_changes);
    for (int digit = 0; 16 * digit < width; digit++)
        store_digit((Words *)halves[digit / 2], digit % 2 * 16, planes + digit * DIGIT_BYTES);
}

/* Returns the size of the packed buffer, which is 0 if every value was 0. */
INLINE int64_t close_writer(const Writer *writer) {
    return writer->planes == writer->widths ? 0 : writer->planes - writer->start;
}
