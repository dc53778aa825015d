// Times AES rounds alone, which bound AES-128-GCM. Build: cc -O2 -mvaes -mavx512f rounds.c
#include <immintrin.h>
#include <stdio.h>
#include <time.h>

enum { LANE_COUNT = 8, ITERATION_COUNT = 50000000, ROUNDS_PER_WRITE = 10 * 160000 / 64 };

int main(void) {
    __m512i blocks[LANE_COUNT], key = _mm512_set1_epi32(1);
    for (int lane = 0; lane < LANE_COUNT; lane++) blocks[lane] = _mm512_set1_epi32(lane);
    clock_t start = clock();
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++)
#pragma GCC unroll 8
        for (int lane = 0; lane < LANE_COUNT; lane++) blocks[lane] = _mm512_aesenc_epi128(blocks[lane], key);
    for (int lane = 0; lane < LANE_COUNT; lane++) __asm__ volatile("" ::"v"(blocks[lane]));
    double total_us = 1e6 * (clock() - start) / CLOCKS_PER_SEC;
    printf("%.1f µs per 160 kB\n", total_us / ITERATION_COUNT / LANE_COUNT * ROUNDS_PER_WRITE);
}
