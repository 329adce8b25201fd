/* Sets of one round's seats, as wire/bitmaps.py packs them, and seats with a time each. */

#pragma once
#include "../native.h"

#include <stdbool.h>

#define MOST_SEATS (1 << 16)

typedef struct PACKED { uint16_t seat; double time; } Dated;

/* A set of seats, which mostly come in order. Only its first `used` words have been written, and `bits` belong in one more. */
typedef struct { uint64_t *words, bits; size_t place, used; } Seats;

#define SEATS(name) uint64_t name##_words[MOST_SEATS / 64]; Seats name = {name##_words}

static inline void put_away(Seats *set) {
    while (set->bits && set->used <= set->place) set->words[set->used++] = 0;
    if (set->bits) set->words[set->place] |= set->bits;
    set->bits = 0;
}

static inline void add_seat(Seats *set, uint16_t seat) {
    if (seat / 64 != set->place) put_away(set), set->place = seat / 64;
    set->bits |= 1ull << seat % 64;
}

static inline PyObject *packed(Seats set) {
    put_away(&set);
    return PyBytes_FromStringAndSize((char *)set.words, set.used ? 8 * set.used - __builtin_clzll(set.words[set.used - 1]) / 8 : 0);
}

static inline bool has_seat(const Py_buffer *set, size_t seat) {
    return seat / 8 < (size_t)set->len && AT(*set, uint8_t, seat / 8) >> seat % 8 & 1;
}

static inline uint64_t word_at(const Py_buffer *set, size_t first_seat) {
    uint64_t word = 0;
    size_t left = set->len - first_seat / 8;
    if (left >= sizeof word) memcpy(&word, (char *)set->buf + first_seat / 8, sizeof word);
    else memcpy(&word, (char *)set->buf + first_seat / 8, left);
    return word;
}

/* Runs the statement after it with each `seat` of a set, in rising order. */
#define FOR_EACH(seat, set) \
    for (size_t first_ = 0, seat; first_ < 8 * (size_t)(set).len; first_ += 64) \
        for (uint64_t word_ = word_at(&(set), first_); word_ && (seat = first_ + __builtin_ctzll(word_), true); word_ &= word_ - 1)

/* A bytearray's cells, once it has one for each seat that a set could name. New ones are not cleared. NULL with an exception. */
static inline void *cells_for(PyObject *cells, const Py_buffer *set, size_t cell_bytes) {
    if (set->len > MOST_SEATS / 8) return PyErr_SetString(PyExc_ValueError, "no round has so many seats"), NULL;
    Py_ssize_t wanted = 8 * set->len * cell_bytes;
    if (PyByteArray_GET_SIZE(cells) < wanted && PyByteArray_Resize(cells, wanted) < 0) return NULL;
    return PyByteArray_AS_STRING(cells);
}
