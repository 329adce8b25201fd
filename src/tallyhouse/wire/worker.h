/* The frames of worker.py. */

#pragma once
#include "../native.h"

#define FRAME_ROWS 4096
#define RETRYING_BYTES 4000
#define SHARD_BITS 10 /* of a ticket's `shard`. The rest is its attempt. */

enum { BEAT = 2, NUMBERS, VALUES, DRAIN, TASKS = 18, OUTCOMES };

typedef struct PACKED { uint32_t size; uint16_t kind, count; } Header;
typedef struct PACKED { uint32_t job, origin, seat; uint16_t shard; uint64_t mac; } Ticket;
typedef struct PACKED { Ticket ticket; uint16_t kind; uint64_t word; } Row;
typedef struct PACKED { uint32_t job, origin, seat, outcome; } Outcome;
typedef struct PACKED { Row row; uint32_t sender; } Sent; /* a row, and the connection that it came from */

static inline void add_header(Buffer *data, size_t size, uint16_t kind, uint16_t count) {
    append(data, &(Header){size, kind, count}, sizeof(Header));
}

/* The payload of the frame at `*at`, which is moved past it. NULL if the frame is cut short by `stop`, or too long. */
static inline char *next_frame(Py_buffer data, size_t *at, size_t stop, size_t most_bytes, Header *header) {
    if (stop - *at < sizeof *header) return NULL;
    *header = *(Header *)((char *)data.buf + *at);
    if (header->size > most_bytes || header->size > stop - *at - sizeof *header) return NULL;
    *at += sizeof *header + header->size;
    return (char *)data.buf + *at - header->size;
}

/* Notes in a dict what was wrong with a connection's frame. Returns -1 with an exception. */
static inline int note_fault(PyObject *faults, size_t connection, const char *fault) {
    OWNED key = PyLong_FromSize_t(connection);
    OWNED text = PyUnicode_FromString(fault);
    return key && text ? PyDict_SetItem(faults, key, text) : -1;
}
