/* The page of transport/tray.py. */

#pragma once
#include "../native.h"

#include <stdatomic.h>

#define PAGE_BYTES 4096
#define RING_BYTES 2048

typedef struct {
    _Atomic uint32_t put, sent, taken, read, is_watched;
    _Alignas(RING_BYTES) char ring[RING_BYTES];
} Tray;

#define PUBLISH(count, value) atomic_store_explicit(&(count), value, memory_order_release)

/* As Tray.put, except that it does not count what it leaves for the socket. */
static inline int put_in_tray(Tray *tray, const char *data, size_t size) {
    uint32_t put = tray->put;
    if (!tray->is_watched || tray->sent != tray->read || (uint32_t)(put - tray->taken) + size > RING_BYTES) return 0;
    size_t at = put % RING_BYTES, first = Py_MIN(size, RING_BYTES - at);
    memcpy(tray->ring + at, data, first), memcpy(tray->ring, data + first, size - first);
    PUBLISH(tray->put, put + size);
    return 1;
}
