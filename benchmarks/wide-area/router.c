// Forwards IPv4 packets between TUN devices, so that the kernel's real TCP meets delay, loss,
// finite queues and partitions without netem. Host i is 10.77.0.(i+1). Arguments: one TUN
// descriptor for each host. Commands on standard input:
//   link SOURCE DESTINATION FIELD VALUE   (delay_ms, loss, blocked, uncapped)
//   host INDEX 0 FIELD VALUE              (up_mbit_s, down_mbit_s, queue_ms)
#define _GNU_SOURCE
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MAX_HOSTS = 16, MAX_PACKETS = 1 << 18, MAX_PACKET_BYTES = 1500 };
typedef struct { double delay_ms, loss, blocked, uncapped; } Link;
typedef struct { double up_mbit_s, down_mbit_s, queue_ms, up_free_ms, down_free_ms; } Host;
typedef struct { double due_ms; long sequence; int destination, length, needs_downlink; char data[]; } Packet;

static Link links[MAX_HOSTS][MAX_HOSTS];
static Host hosts[MAX_HOSTS];
static Packet *heap[MAX_PACKETS];
static int heap_size;

static double get_now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int is_earlier(Packet *a, Packet *b) {
  return a->due_ms != b->due_ms ? a->due_ms < b->due_ms : a->sequence < b->sequence;
}

static void push_packet(Packet *packet) {
  if (heap_size == MAX_PACKETS) { free(packet); return; }
  int index = heap_size++;
  for (; index > 0 && is_earlier(packet, heap[(index - 1) / 2]); index = (index - 1) / 2)
    heap[index] = heap[(index - 1) / 2];
  heap[index] = packet;
}

static Packet *pop_packet(void) {
  Packet *first = heap[0], *last = heap[--heap_size];
  int index = 0;
  for (int child; (child = 2 * index + 1) < heap_size; index = child) {
    if (child + 1 < heap_size && is_earlier(heap[child + 1], heap[child])) child++;
    if (!is_earlier(heap[child], last)) break;
    heap[index] = heap[child];
  }
  heap[index] = last;
  return first;
}

// Returns the departure time from a drop-tail queue, or -1 if the queue is full.
static double enqueue_bytes(double *free_ms, double mbit_s, double queue_ms, double now_ms, int length) {
  if (mbit_s <= 0) return now_ms;
  if (*free_ms - now_ms > queue_ms) return -1;
  return *free_ms = (*free_ms > now_ms ? *free_ms : now_ms) + length * 8 / (mbit_s * 1e3);
}

static void apply_command(char *line) {
  char kind[16], field[16];
  int first, second;
  double value;
  if (sscanf(line, "%15s %d %d %15s %lf", kind, &first, &second, field, &value) != 5) return;
#define SET_FIELD(target, name) if (!strcmp(field, #name)) target.name = value
  SET_FIELD(links[first][second], delay_ms); SET_FIELD(links[first][second], loss);
  SET_FIELD(links[first][second], blocked); SET_FIELD(links[first][second], uncapped);
  SET_FIELD(hosts[first], up_mbit_s); SET_FIELD(hosts[first], down_mbit_s);
  SET_FIELD(hosts[first], queue_ms);
}

int main(int argument_count, char **arguments) {
  int host_count = argument_count - 1, line_length = 0;
  long sequence = 0;
  struct pollfd descriptors[MAX_HOSTS + 1] = {0};
  char line[128], buffer[4096];
  for (int index = 0; index <= host_count; index++)
    descriptors[index] = (struct pollfd){index < host_count ? atoi(arguments[index + 1]) : 0, POLLIN, 0};
  for (;;) {
    double wait_ms = heap_size ? heap[0]->due_ms - get_now_ms() : 500;
    struct timespec timeout = {0, wait_ms < 0.3 ? 300000 : wait_ms > 500 ? 5e8 : wait_ms * 1e6};
    ppoll(descriptors, host_count + 1, &timeout, NULL);
    if (descriptors[host_count].revents) {
      int length = read(0, buffer, sizeof buffer);
      if (length <= 0) return 0;
      for (int index = 0; index < length; index++) {
        if (buffer[index] != '\n') { line[line_length++] = buffer[index]; continue; }
        line[line_length] = 0;
        line_length = 0;
        apply_command(line);
      }
    }
    double now_ms = get_now_ms();
    for (int source = 0; source < host_count; source++) {
      for (int count = 0; descriptors[source].revents && count < 256; count++) {
        int length = read(descriptors[source].fd, buffer, MAX_PACKET_BYTES);
        if (length < 20) break;
        int destination = (unsigned char)buffer[19] - 1;
        if ((buffer[0] & 0xf0) != 0x40 || destination < 0 || destination >= host_count) continue;
        Link *link = &links[source][destination];
        Host *host = &hosts[source];
        if (link->blocked) continue;
        double sent_ms = link->uncapped ? now_ms
            : enqueue_bytes(&host->up_free_ms, host->up_mbit_s, host->queue_ms, now_ms, length);
        if (sent_ms < 0 || drand48() < link->loss) continue;
        Packet *packet = malloc(sizeof *packet + length);
        *packet = (Packet){sent_ms + link->delay_ms, sequence++, destination, length, !link->uncapped};
        memcpy(packet->data, buffer, length);
        push_packet(packet);
      }
    }
    while (heap_size && heap[0]->due_ms <= now_ms) {
      Packet *packet = pop_packet();
      Host *host = &hosts[packet->destination];
      if (packet->needs_downlink && host->down_mbit_s > 0) {
        packet->needs_downlink = 0;
        packet->due_ms = enqueue_bytes(&host->down_free_ms, host->down_mbit_s, host->queue_ms,
                                       packet->due_ms, packet->length);
        if (packet->due_ms >= 0) { push_packet(packet); continue; }
      } else if (write(descriptors[packet->destination].fd, packet->data, packet->length) < 0) {
        perror("write to TUN device");
      }
      free(packet);
    }
  }
}
