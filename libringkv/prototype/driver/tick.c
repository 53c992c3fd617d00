// Times 300 ticks of 2,000 reads, 5 ms apart. Usage: tick MODE ADDRESSES SHARED_FILE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "libprototype.h"

enum { KEY_COUNT = 2000, TICK_COUNT = 300, CELL_COUNT = 8192 };
static char names[KEY_COUNT][16], copied[3000];
static text keys[KEY_COUNT];
static item items[KEY_COUNT];
static const char *memory;
static volatile long sum;

static long read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static const volatile uint64_t *find_record(const char *key) {
    uint64_t word;
    memcpy(&word, key, 8);
    for (uint64_t index = word * 0x9e3779b97f4a7c15 >> 51;; index = (index + 1) % CELL_COUNT) {
        const volatile uint64_t *record = (const uint64_t *)(memory + ((const volatile uint64_t *)memory)[index]);
        if (record[1] == word) return record;
    }
}

static long time_tick(const char *mode) {
    if (strcmp(mode, "go") == 0) return TimeGoTick();
    int is_batch = !strcmp(mode, "cgo-batch"), is_cgo = !strcmp(mode, "cgo"), is_copy = !strcmp(mode, "shared-copy");
    long start = read_clock();
    if (is_batch) GetItems(keys, items);
    for (int index = 0; index < KEY_COUNT; index++) {
        if (is_cgo) GetItem(&keys[index], &items[index]);
        if (is_cgo || is_batch) {
            sum += *(const char *)items[index].value;
            continue;
        }
        for (sum += read_clock();;) {
            const volatile uint64_t *record = find_record(names[index]);
            uint64_t sequence = record[0];
            if (is_copy) memcpy(copied, (const void *)(record + 3), sizeof copied);
            __asm__ volatile("" : : "r"(copied) : "memory");
            sum += record[3];
            if (sequence % 2 == 0 && record[0] == sequence) break;
        }
    }
    return read_clock() - start;
}

static int compare_durations(const void *a, const void *b) { return (*(long *)a > *(long *)b) - (*(long *)a < *(long *)b); }

int main(int argument_count, char **arguments) {
    if (argument_count != 4) return 2;
    OpenView(arguments[2]);
    int file = open(arguments[3], O_RDONLY);
    memory = mmap(NULL, lseek(file, 0, SEEK_END), PROT_READ, MAP_SHARED, file, 0);
    for (int index = 0; index < KEY_COUNT; index++) keys[index] = (text){names[index], sprintf(names[index], "key/%04d", index)};
    long durations[TICK_COUNT];
    getppid();  // Marks the start in a system call trace.
    for (int tick = 0; tick < TICK_COUNT; tick++) {
        usleep(5000);
        durations[tick] = time_tick(arguments[1]);
    }
    getppid();
    qsort(durations, TICK_COUNT, sizeof(long), compare_durations);
    printf("%-12s p50 %.3f ms, p99 %.3f ms\n", arguments[1], durations[TICK_COUNT / 2] / 1e6, durations[TICK_COUNT * 99 / 100] / 1e6);
}
