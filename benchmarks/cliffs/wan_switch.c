/* A WAN between TUN devices, with delay, loss and rate limits, for kernels without netem.

   wan_switch CONTROL_FILE DESCRIPTOR...

   Site i has the addresses 10.(i+2).x.x. CONTROL_FILE holds a `Control`, which may change at any
   time. A packet passes its source's uplink queue and then its destination's downlink queue. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MAX_SITES = 256, FIRST_SITE_OCTET = 2, DESTINATION_OCTET_OFFSET = 17, TICK_US = 500 };

typedef struct {
    double delay_s, loss_fraction, queue_s;
    struct { double up_bytes_per_s, down_bytes_per_s; } sites[];
} Control;

typedef struct Packet {
    struct Packet *next;
    double due_time;
    int size, destination;
    unsigned char bytes[];
} Packet;

typedef struct {
    Packet *head, *tail;
    double idle_time;
} Queue;

static volatile Control *control;
static Queue uplinks[MAX_SITES], downlinks[MAX_SITES];
static struct pollfd devices[MAX_SITES];
static int site_count;

static double get_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

/* Takes ownership of `packet`, which has arrived within `age_s` before `now`, and drops it if the
   queue is longer than `queue_s`. So a pause of this process causes no loss. */
static void push_packet(
    Queue *queue, Packet *packet, double now, double age_s, double rate, double delay_s
) {
    if (queue->idle_time < now - age_s) queue->idle_time = now - age_s;
    if (queue->idle_time - now > control->queue_s) {
        free(packet);
        return;
    }
    queue->idle_time += packet->size / rate;
    packet->due_time = queue->idle_time + delay_s;
    packet->next = NULL;
    if (queue->head) queue->tail->next = packet;
    else queue->head = packet;
    queue->tail = packet;
}

static void read_packets(int site, double now, double age_s) {
    static unsigned char buffer[65536];
    for (int size; (size = read(devices[site].fd, buffer, sizeof buffer)) > 0;) {
        int destination = buffer[DESTINATION_OCTET_OFFSET] - FIRST_SITE_OCTET;
        if (buffer[0] >> 4 != 4 || destination < 0 || destination >= site_count) continue;
        if (drand48() < control->loss_fraction) continue;
        Packet *packet = malloc(sizeof *packet + size);
        packet->size = size;
        packet->destination = destination;
        memcpy(packet->bytes, buffer, size);
        double rate = control->sites[site].up_bytes_per_s;
        push_packet(&uplinks[site], packet, now, age_s, rate, control->delay_s);
    }
}

/* Returns the uplink whose first packet was due earliest, or NULL if none is due. */
static Queue *find_due_uplink(double now) {
    Queue *earliest = NULL;
    for (Queue *queue = uplinks; queue < uplinks + site_count; queue++) {
        if (!queue->head || queue->head->due_time > now) continue;
        if (!earliest || queue->head->due_time < earliest->head->due_time) earliest = queue;
    }
    return earliest;
}

static void write_packets(int site, double now) {
    for (Packet *packet; (packet = downlinks[site].head) && packet->due_time <= now; free(packet)) {
        downlinks[site].head = packet->next;
        if (write(devices[site].fd, packet->bytes, packet->size) < 0) continue; /* It is lost. */
    }
}

int main(int argc, char **argv) {
    site_count = argc - 2;
    size_t size = sizeof(Control) + site_count * sizeof control->sites[0];
    control = mmap(NULL, size, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
    for (int site = 0; site < site_count; site++) {
        devices[site] = (struct pollfd){atoi(argv[site + 2]), POLLIN, 0};
        fcntl(devices[site].fd, F_SETFL, O_NONBLOCK);
    }
    for (double now = get_time();;) {
        usleep(TICK_US);
        poll(devices, site_count, 0);
        double age_s = get_time() - now;
        now += age_s;
        for (int site = 0; site < site_count; site++)
            if (devices[site].revents & POLLIN) read_packets(site, now, age_s);
        for (Queue *uplink; (uplink = find_due_uplink(now));) {
            Packet *packet = uplink->head;
            uplink->head = packet->next;
            double rate = control->sites[packet->destination].down_bytes_per_s;
            push_packet(&downlinks[packet->destination], packet, packet->due_time, 0, rate, 0);
        }
        for (int site = 0; site < site_count; site++) write_packets(site, now);
    }
}
