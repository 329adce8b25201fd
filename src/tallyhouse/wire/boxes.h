/* Frames for workers, as gateways and relays build them. Outcomes wait in a box for the worker's next frame. */

#pragma once
#include "spans.h"
#include "worker.h"

#define BOX_ROWS 64
#define SHARED_BYTES 4096 /* a larger offer is written from one place, not copied for each worker */
#define MOST_OFFERS 15    /* in one TASKS frame, so that their msgpack list has a header of one byte */

typedef struct { Outcome rows[BOX_ROWS]; } Box;
typedef struct { const char *data; Py_ssize_t size; size_t start; } Encoded;

static inline void empty_box(Buffer *data, Box *box, uint8_t *filled) {
    size_t size = Py_MIN(*filled, BOX_ROWS) * sizeof(Outcome);
    if (size) add_header(data, size, OUTCOMES, 0), append(data, box, size);
    *filled = 0;
}

/* A full box is first emptied into a frame. */
static inline void put_in_box(Buffer *table, Buffer *data, size_t to, Box *box, uint8_t *filled, Outcome outcome) {
    if (*filled >= BOX_ROWS) {
        size_t start = data->size;
        empty_box(data, box, filled);
        add_span(table, to, start, data->size);
    }
    box->rows[(*filled)++] = outcome;
}

/* Call it once for each offer, before `add_tasks`. */
static inline void share_offer(Buffer *data, Encoded *offer) {
    offer->start = data->size;
    if (offer->size > SHARED_BYTES) append(data, offer->data, offer->size);
}

#define FIELDS_BEFORE_START 4 /* of an Offer, each of them nil, a string or bytes */

static inline uint64_t big_endian(const uint8_t *at, size_t width) {
    uint64_t value = 0;
    while (width--) value = value << 8 | *at++;
    return value;
}

/* Takes from an encoded Offer's `start_ms`, down to 0. It keeps its width. A malformed one is left alone. */
static inline void age_offer(uint8_t *offer, size_t size, uint64_t by_ms) {
    size_t at = size && *offer == 0xDC ? 3 : 1; /* past the array's header */
    for (int field = 0; field < FIELDS_BEFORE_START && at < size; field++) {
        uint8_t kind = offer[at++];
        size_t width = kind >= 0xD9 ? 1 << (kind - 0xD9) % 3 : kind >= 0xC4 ? 1 << (kind - 0xC4) % 3 : 0;
        if (at + width > size) return;
        at += width + (kind < 0xC0 ? kind & 0x1F : big_endian(offer + at, width));
    }
    if (at >= size) return;
    size_t width = offer[at] >= 0xCC ? 1 << (offer[at++] - 0xCC) % 4 : 1;
    if (at + width > size) return;
    uint64_t value = big_endian(offer + at, width);
    for (value -= Py_MIN(value, by_ms); width--; value >>= 8) offer[at + width] = value;
}

/* One worker's outcomes, then a TASKS frame of at most MOST_OFFERS. */
static inline void add_tasks(Buffer *table, Buffer *data, size_t to, Box *box, uint8_t *filled,
                             const Ticket *tickets, const Encoded *const *offers, size_t count) {
    size_t start = data->size, size = 1 + count * sizeof(Ticket);
    for (size_t at = 0; at < count; at++) size += offers[at]->size;
    empty_box(data, box, filled);
    add_header(data, size, TASKS, count);
    append(data, tickets, count * sizeof(Ticket));
    append(data, &(uint8_t){0x90 + count}, 1);
    for (size_t at = 0; at < count; at++) {
        const Encoded *offer = offers[at];
        if (offer->size > SHARED_BYTES) {
            add_span(table, to, start, data->size);
            add_span(table, to, offer->start, offer->start + offer->size);
            start = data->size;
        } else
            append(data, offer->data, offer->size);
    }
    add_span(table, to, start, data->size);
}
