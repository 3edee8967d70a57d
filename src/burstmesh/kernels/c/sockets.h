/* Moves bytes between a buffer and a non-blocking socket, with or without TLS (net/connection.py).
 *
 * The caller passes the addresses of the OpenSSL that Python has loaded, so the build needs neither
 * its headers nor its library. A session has memory BIOs, and the null session means no TLS.
 */
#include <errno.h>
#include <sys/socket.h>

typedef struct { /* In the order of FUNCTION_NAMES in net/openssl.py. */
    int (*SSL_read)(void *session, void *data, int size);
    int (*SSL_write)(void *session, const void *data, int size);
    int (*SSL_want)(const void *session);
    void *(*SSL_get_rbio)(const void *session);
    void *(*SSL_get_wbio)(const void *session);
    int (*BIO_read)(void *bio, void *data, int size);
    int (*BIO_write)(void *bio, const void *data, int size);
    long (*BIO_ctrl)(void *bio, int command, long number, void *pointer);
    unsigned long (*ERR_get_error)(void);
    void (*ERR_clear_error)(void);
} OpenSsl;

enum { SSL_READING = 3, BIO_CTRL_INFO = 3, MAX_TRANSFER_BYTES = 1 << 30, SENT_PARTS = 12 };

typedef struct {
    int64_t byte_count;   /* Of the caller's bytes. */
    int64_t error_number; /* EAGAIN once the socket is empty or full, and -1 after a close. */
    int64_t tls_error;
} Transfer;

/* Both kernels begin with (transfer, functions, descriptor, session, scratch). */
#define PARSE_CONNECTION()                                                                  \
    Transfer *transfer = arguments[0].data;                                                 \
    const OpenSsl *openssl = arguments[1].data;                                             \
    const int descriptor = arguments[2].integer, scratch_size = arguments[4].size;          \
    void *session = (void *)(intptr_t)arguments[3].integer, *scratch = arguments[4].data;   \
    REQUIRE(arguments[0].size * sizeof(int64_t) == sizeof(Transfer));                       \
    REQUIRE(!session || arguments[1].size == sizeof(OpenSsl));                              \
    REQUIRE(0 < arguments[4].size && arguments[4].size <= MAX_TRANSFER_BYTES);              \
    *transfer = (Transfer){0}

/* Returns the `result` of a system call, or 0 if that has failed. */
static int64_t check_socket_result(Transfer *transfer, int64_t result) {
    if (result <= 0) transfer->error_number = result ? errno : -1;
    return MAX(result, 0);
}

/* The thread's queue of errors must be empty for the next session. */
static void store_tls_error(Transfer *transfer, const OpenSsl *openssl) {
    transfer->error_number = -1, transfer->tls_error = openssl->ERR_get_error();
    openssl->ERR_clear_error();
}

/* (..., buffer, next buffer). It returns early if the records hold little data, as key updates do. */
KERNEL(receive_bytes, "LbiiBBB") {
    PARSE_CONNECTION();
    const int64_t first_size = arguments[5].size, size = first_size + arguments[6].size;
    for (int64_t budget = 2 * size + scratch_size; !transfer->error_number && budget > 0;) {
        int64_t start = transfer->byte_count, count;
        if (start == size) break;
        char *output = start < first_size ? arguments[5].data + start : arguments[6].data + (start - first_size);
        const int space = MIN((start < first_size ? first_size : size) - start, MAX_TRANSFER_BYTES);
        if (!session) {
            count = recv(descriptor, output, space, MSG_DONTWAIT);
            transfer->byte_count += check_socket_result(transfer, count);
        } else if ((count = openssl->SSL_read(session, output, space)) > 0) {
            transfer->byte_count += count;
        } else if (openssl->SSL_want(session) != SSL_READING) {
            store_tls_error(transfer, openssl);
        } else {
            count = check_socket_result(transfer, recv(descriptor, scratch, scratch_size, MSG_DONTWAIT));
            if (count && openssl->BIO_write(openssl->SSL_get_rbio(session), scratch, count) != count)
                store_tls_error(transfer, openssl);
            budget -= count;
        }
    }
    RETURN(0);
}

/* (..., SENT_PARTS buffers). Ciphertext that the socket refuses stays in the BIO, for the next call. */
KERNEL(send_bytes, "LbiiB" "bbbbbbbbbbbb") {
    PARSE_CONNECTION();
    struct iovec parts[SENT_PARTS], *part = parts, *const last = parts + SENT_PARTS - 1;
    FOR(i, SENT_PARTS) parts[i] = (struct iovec){arguments[5 + i].data, arguments[5 + i].size};
    void *bio = session ? openssl->SSL_get_wbio(session) : NULL;
    while (!transfer->error_number) {
        char *ciphertext;
        int64_t pending = bio ? openssl->BIO_ctrl(bio, BIO_CTRL_INFO, 0, &ciphertext) : 0, count;
        while (!part->iov_len && part < last) part++;
        if (pending && (!part->iov_len || 2 * pending >= scratch_size)) {
            count = send(descriptor, ciphertext, MIN(pending, scratch_size), MSG_DONTWAIT | MSG_NOSIGNAL);
            openssl->BIO_read(bio, scratch, check_socket_result(transfer, count));
            continue;
        }
        if (!part->iov_len) break;
        if (!session) {
            struct msghdr message = {.msg_iov = part, .msg_iovlen = last + 1 - part};
            count = check_socket_result(transfer, sendmsg(descriptor, &message, MSG_DONTWAIT | MSG_NOSIGNAL));
        } else if ((count = openssl->SSL_write(session, part->iov_base, MIN((int64_t)part->iov_len, scratch_size / 2))) <= 0) {
            store_tls_error(transfer, openssl);
        }
        for (struct iovec *sent = part; count > 0; sent++) {
            int64_t taken = MIN(count, (int64_t)sent->iov_len);
            sent->iov_base = (char *)sent->iov_base + taken, sent->iov_len -= taken;
            transfer->byte_count += taken, count -= taken;
        }
    }
    RETURN(0);
}
