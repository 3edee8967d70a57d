/* A software model of the macros of kernels/c/tile_amx.h, for tiles of 16 rows of 64 bytes.
 *
 * AMX_MODEL_FAULT injects a fault: permission, signal, unsigned or accumulation.
 */
#define _GNU_SOURCE 1
#include <errno.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

typedef union {
    int8_t bytes[16][64];
    uint32_t words[16][16];
} ModelTile;

static _Thread_local ModelTile model_tiles[8];
static _Thread_local bool are_tiles_configured;
static const char *model_fault; /* NULL until the permission is requested. */

static bool has_fault(const char *name) { return strcmp(model_fault, name) == 0; }

static int request_model_tiles(void) {
    model_fault = strdup(getenv("AMX_MODEL_FAULT") ?: "");
    errno = EPERM;
    return -has_fault("permission");
}

/* Raises SIGILL where the hardware does. */
static ModelTile *get_model_tile(int index) {
    if (!model_fault || !are_tiles_configured || has_fault("signal")) __builtin_trap();
    return &model_tiles[index];
}

/* TDPBSSD. The sums wrap modulo 2^32. */
static void multiply_model_tiles(ModelTile *sums, const ModelTile *a, const ModelTile *b) {
    int a_mask = has_fault("unsigned") ? 0xff : -1;
    if (has_fault("accumulation")) memset(sums, 0, sizeof *sums);
    for (int row = 0; row < 16; row++)
        for (int k = 0; k < 64; k++)
            for (int column = 0; column < 16; column++)
                sums->words[row][column] +=
                    (a->bytes[row][k] & a_mask) * b->bytes[k / 4][4 * column + k % 4];
}

#define REQUEST_TILES request_model_tiles
#define CONFIGURE_TILES() (are_tiles_configured = true)
#define RELEASE_TILES() (are_tiles_configured = false)
#define ZERO_TILE(tile) memset(get_model_tile(tile), 0, sizeof(ModelTile))
#define LOAD_TILE(tile, vectors) memcpy(get_model_tile(tile), vectors, sizeof(ModelTile))
#define STORE_TILE(tile, vectors) memcpy(vectors, get_model_tile(tile), sizeof(ModelTile))
#define MULTIPLY_TILES(sums, a, b) \
    multiply_model_tiles(get_model_tile(sums), get_model_tile(a), get_model_tile(b))
