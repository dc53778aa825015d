// Times AWS-LC's AES-128-GCM for one write of 10 records, by alignment and by the size of the sources.
// Build: cc -O2 sources.c target/release/build/aws-lc-sys-*/out/libaws_lc_0_48_0_crypto.a -lpthread
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

#define AWS_LC(name) aws_lc_0_48_0_##name
void AWS_LC(CRYPTO_library_init)(void);
void *AWS_LC(EVP_aead_aes_128_gcm)(void);
void *AWS_LC(EVP_AEAD_CTX_new)(void *, const void *, size_t, size_t);
int AWS_LC(EVP_AEAD_CTX_seal_scatter)(void *, void *, void *, size_t *, size_t, const void *, size_t, const void *,
                                      size_t, const void *, size_t, const void *, size_t);

enum { SAMPLE_COUNT = 200, WRITE_COUNT = 200, RECORD_COUNT = 10, RECORD_BYTES = 16368, HUGE_PAGE_BYTES = 2 << 20 };

static const struct {
    const char *name;
    int is_huge, source_count, extra_bytes, stride, offset;
} VARIANTS[] = {
    {"as the edge", 0, 1, 10, 16399, 5},       {"aligned output", 0, 1, 10, 16448, 0},
    {"no second slice", 0, 1, 0, 16399, 5},    {"3 MB of sources", 0, 20, 10, 16399, 5},
    {"3 MB, huge pages", 1, 20, 10, 16399, 5}, {"31 MB of sources", 0, 190, 10, 16399, 5},
    {"31 MB, huge pages", 1, 190, 10, 16399, 5},
};
enum { VARIANT_COUNT = sizeof VARIANTS / sizeof *VARIANTS };

static double read_time_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static int compare_times(const void *left, const void *right) { return *(double *)left < *(double *)right ? -1 : 1; }

static char *allocate_buffer(int is_huge) {
    char *start = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    start += HUGE_PAGE_BYTES - (uintptr_t)start % HUGE_PAGE_BYTES;
    if (is_huge) madvise(start, 32 << 20, MADV_HUGEPAGE);
    return memset(start, 1, 32 << 20);
}

int main(void) {
    AWS_LC(CRYPTO_library_init)();
    char key[16] = {1}, nonce[12] = {2}, extra[16] = {0};
    void *context = AWS_LC(EVP_AEAD_CTX_new)(AWS_LC(EVP_aead_aes_128_gcm)(), key, 16, 16);
    char *sources[] = {allocate_buffer(0), allocate_buffer(1)}, *outputs[] = {allocate_buffer(0), allocate_buffer(1)};
    static double times_us[VARIANT_COUNT][SAMPLE_COUNT];
    for (int sample = 0; sample < SAMPLE_COUNT; sample++)
        for (int index = 0; index < VARIANT_COUNT; index++) {
            typeof(*VARIANTS) variant = VARIANTS[index];
            double start_us = read_time_us();
            for (int write = 0; write < WRITE_COUNT; write++) {
                char *source = sources[variant.is_huge] + write % variant.source_count * 163840;
                char *output = outputs[variant.is_huge] + variant.offset;
                size_t tag_bytes;
                for (int record = 0; record < RECORD_COUNT; record++, source += RECORD_BYTES, output += variant.stride)
                    AWS_LC(EVP_AEAD_CTX_seal_scatter)(context, output, output + RECORD_BYTES, &tag_bytes, 32, nonce, 12,
                                                      source, RECORD_BYTES, extra, variant.extra_bytes, extra, 5);
            }
            times_us[index][sample] = (read_time_us() - start_us) / WRITE_COUNT;
        }
    for (int index = 0; index < VARIANT_COUNT; index++) {
        double *times = times_us[index];
        qsort(times, SAMPLE_COUNT, sizeof *times, compare_times);
        printf("%-18s p1 %.1f, p50 %.1f, p90 %.1f µs\n", VARIANTS[index].name, times[2], times[100], times[180]);
    }
}
