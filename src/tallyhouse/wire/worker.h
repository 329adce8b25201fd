/* The frames of worker.py. */

#pragma once
#include "../native.h"

#define FRAME_ROWS 4096

enum { BEAT = 2, NUMBERS, VALUES, DRAIN, TASKS = 18, OUTCOMES };

typedef struct PACKED { uint32_t size; uint16_t kind, count; } Header;
typedef struct PACKED { uint32_t job, origin, seat; uint16_t shard; uint64_t mac; } Ticket;
typedef struct PACKED { Ticket ticket; uint16_t kind; uint64_t word; } Row;
typedef struct PACKED { uint32_t job, origin, seat, outcome; } Outcome;
typedef struct PACKED { Row row; uint32_t sender; } Sent; /* a row, and the connection that it came from */

static inline void add_header(Buffer *data, size_t size, uint16_t kind, uint16_t count) {
    append(data, &(Header){size, kind, count}, sizeof(Header));
}
