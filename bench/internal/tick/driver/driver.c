/* The native readers of "ringkv-bench tick". It prints the nanoseconds of each sample, one on a line.
 *
 *   driver MODE CLUSTER SOCKET KEY_COUNT VALUE_BYTES SAMPLE_COUNT INTERVAL_MICROSECONDS
 *
 * A value starts with its key's index and a sequence number, as 64-bit integers in native order. */
#define _GNU_SOURCE
#include <ringkv.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

#define REQUIRE(condition) ((condition) ? (void)0 : (fprintf(stderr, "line %d: %s: %s\n", __LINE__, #condition, ringkv_get_last_error()), exit(1)))

/* As pollInterval in readers.go. */
enum { POLL_MICROSECONDS = 10 };

static const ringkv_bytes probe_key = {"probe/c", 7};
static size_t key_count, value_bytes;
static ringkv_bytes *keys;
static uint64_t *sequences;
static ringkv_item *items;
static ringkv_reader *reader;
static ringkv_writer *writer;
static char *probe_value, *request;
static size_t request_length;

/* The unread input of server is input[input_start:input_end]. */
static int server;
static char *input;
static size_t input_start, input_end, input_capacity;

static int64_t read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

static void check_value(size_t index, const char *value, size_t length) {
    uint64_t header[2];
    REQUIRE(length == value_bytes);
    memcpy(header, value, sizeof header);
    REQUIRE(header[0] == index && header[1] >= sequences[index]);
    sequences[index] = header[1];
}

static void wait_for_future(ringkv_future *future) {
    REQUIRE(ringkv_wait(future, -1) == RINGKV_OK);
    ringkv_free_future(future);
}

static ringkv_client *connect_client(const char *cluster) {
    ringkv_client *client;
    REQUIRE(ringkv_connect(&(ringkv_config){.addresses = cluster}, &client) == RINGKV_OK);
    return client;
}

static void open_reader(const char *cluster) {
    ringkv_view *view;
    ringkv_future *future;
    REQUIRE(ringkv_open_view(connect_client(cluster), 0, &view) == RINGKV_OK && ringkv_open_reader(view, &reader) == RINGKV_OK);
    keys[key_count] = probe_key;
    REQUIRE(ringkv_watch(view, keys, key_count + 1, &future) == RINGKV_OK);
    wait_for_future(future);
}

static void read_many(void) {
    REQUIRE(ringkv_get_many(reader, keys, key_count, items) == RINGKV_OK);
    for (size_t index = 0; index < key_count; index++) check_value(index, items[index].value.data, items[index].value.length);
    ringkv_end_tick(reader);
}

static void read_each(void) {
    for (size_t index = 0; index < key_count; index++) {
        ringkv_item item;
        REQUIRE(ringkv_get(reader, keys[index], &item) == RINGKV_OK);
        check_value(index, item.value.data, item.value.length);
    }
    ringkv_end_tick(reader);
}

/* Writes the probe under a sequence number that no earlier run has used, and returns that. */
static int64_t put_probe(void) {
    int64_t sequence = read_clock();
    memcpy(probe_value, &sequence, sizeof sequence);
    REQUIRE(ringkv_put(writer, probe_key, (ringkv_bytes){probe_value, value_bytes}, NULL) == RINGKV_OK);
    return sequence;
}

static void probe_library(void) {
    int64_t sequence = put_probe();
    ringkv_item item;
    do {
        usleep(POLL_MICROSECONDS);
        ringkv_end_tick(reader);
        REQUIRE(ringkv_get(reader, probe_key, &item) == RINGKV_OK);
    } while (!item.is_found || memcmp(item.value.data, &sequence, sizeof sequence) != 0);
}

static void connect_server(const char *path) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    REQUIRE(strlen(path) < sizeof address.sun_path);
    strcpy(address.sun_path, path);
    server = socket(AF_UNIX, SOCK_STREAM, 0);
    REQUIRE(connect(server, (struct sockaddr *)&address, sizeof address) == 0);
    input = malloc(input_capacity = (256 << 10) + 2 * value_bytes);
}

static void send_request(const char *bytes, size_t length) { REQUIRE(send(server, bytes, length, 0) == (ssize_t)length); }

static void receive_input(void) {
    memmove(input, input + input_start, input_end -= input_start);
    input_start = 0;
    ssize_t count = recv(server, input + input_end, input_capacity - input_end, 0);
    REQUIRE(count > 0);
    input_end += count;
}

/* Consumes a line that starts with marker, and returns its number. */
static size_t read_line(char marker) {
    char *end;
    while ((end = memchr(input + input_start, '\n', input_end - input_start)) == NULL) receive_input();
    REQUIRE(input[input_start] == marker);
    size_t number = strtoul(input + input_start + 1, NULL, 10);
    input_start = end + 1 - input;
    return number;
}

/* Consumes a bulk string, which is valid until the next read. Nothing is allocated or copied for it. */
static ringkv_bytes read_bulk(void) {
    size_t length = read_line('$');
    while (input_end - input_start < length + 2) receive_input();
    input_start += length + 2;
    return (ringkv_bytes){input + input_start - length - 2, length};
}

static void build_request(int is_pipeline) {
    FILE *stream = open_memstream(&request, &request_length);
    if (!is_pipeline) fprintf(stream, "*%zu\r\n$4\r\nMGET\r\n", key_count + 1);
    for (size_t index = 0; index < key_count; index++) {
        fprintf(stream, "%s$%zu\r\n%s\r\n", is_pipeline ? "*2\r\n$3\r\nGET\r\n" : "", keys[index].length, keys[index].data);
    }
    fclose(stream);
}

static void read_values(void) {
    for (size_t index = 0; index < key_count; index++) {
        ringkv_bytes value = read_bulk();
        check_value(index, value.data, value.length);
    }
}

static void run_mget(void) {
    send_request(request, request_length);
    REQUIRE(read_line('*') == key_count);
    read_values();
}

static void run_pipeline(void) {
    send_request(request, request_length);
    read_values();
}

static void probe_agent(void) {
    static const char command[] = "RKV.CHANGES BLOCK 0\r\n";
    int64_t sequence = put_probe();
    for (int is_visible = 0; !is_visible;) {
        send_request(command, sizeof command - 1);
        REQUIRE(read_line('*') == 1 && read_line('*') == 4);
        read_bulk();
        is_visible = memcmp(read_bulk().data, &sequence, sizeof sequence) == 0;
        read_bulk();
        read_line(':');
    }
}

/* Prepares mode, and returns the function that takes one sample. */
static void (*start_mode(const char *mode, const char *cluster, const char *socket_path))(void) {
    if (strstr(mode, "probe") != NULL) REQUIRE(ringkv_open_writer(connect_client(cluster), "probe-c", NULL, &writer) == RINGKV_OK);
    if (*socket_path == '\0') {
        open_reader(cluster);
        return strcmp(mode, "batch") == 0 ? read_many : strcmp(mode, "single") == 0 ? read_each : probe_library;
    }
    connect_server(socket_path);
    if (strcmp(mode, "probe") == 0) {
        static const char command[] = "RKV.WATCH probe/c\r\n";
        send_request(command, sizeof command - 1);
        read_line('+');
        return probe_agent;
    }
    build_request(strcmp(mode, "single") == 0);
    return strcmp(mode, "single") == 0 ? run_pipeline : run_mget;
}

int main(int argument_count, char **arguments) {
    REQUIRE(argument_count == 8);
    key_count = strtoul(arguments[4], NULL, 10);
    value_bytes = strtoul(arguments[5], NULL, 10);
    keys = calloc(key_count + 1, sizeof *keys);
    items = calloc(key_count, sizeof *items);
    sequences = calloc(key_count, sizeof *sequences);
    probe_value = calloc(1, value_bytes);
    for (size_t index = 0; index < key_count; index++) keys[index].length = asprintf((char **)&keys[index].data, "player/%08zu", index);
    void (*take_sample)(void) = start_mode(arguments[1], arguments[2], arguments[3]);
    for (long count = atol(arguments[6]); count > 0; count--) {
        usleep(atol(arguments[7]));
        int64_t start_time = read_clock();
        take_sample();
        printf("%lld\n", (long long)(read_clock() - start_time));
    }
}
