/* One worker's kept tasks: a hash table with linear probing, keyed by a ticket's job, round and seat.
 *
 * A dict cost two objects for each task, and several cache misses for each look-up. This costs one miss.
 */

#pragma once
#include "../wire/worker.h"

#define KEY_BYTES 12
#define LEAST_PLACES 32

typedef struct {
    Row row;          /* its kind is 0 if the place is free */
    PyObject *result; /* the row and its blob, if it has one */
} Entry;

typedef struct { Entry *entries; uint32_t count, places; } Kept; /* `places` is 0 or a power of two */

static inline size_t home_of(const Kept *kept, const void *key) {
    const Ticket *ticket = key;
    uint64_t mixed = ((uint64_t)ticket->job << 32 | ticket->origin) * 0x9E3779B97F4A7C15u + ticket->seat;
    return (mixed ^ mixed >> 29) * 0xBF58476D1CE4E5B9u >> 32 & (kept->places - 1);
}

/* The key's entry, or else the free place where it would go. The table must have places. */
static inline Entry *place_of(const Kept *kept, const void *key) {
    size_t at = home_of(kept, key);
    while (kept->entries[at].row.kind && memcmp(&kept->entries[at].row, key, KEY_BYTES)) at = (at + 1) & (kept->places - 1);
    return &kept->entries[at];
}

static inline Entry *find(const Kept *kept, const void *key) {
    Entry *entry = kept->count ? place_of(kept, key) : NULL;
    return entry && entry->row.kind ? entry : NULL;
}

static void resize(Kept *kept, uint32_t places) {
    Kept old = *kept;
    if (!(kept->entries = PyMem_Calloc(kept->places = places, sizeof(Entry)))) Py_FatalError("out of memory");
    for (Entry *entry = old.entries; entry != old.entries + old.places; entry++)
        if (entry->row.kind) *place_of(kept, &entry->row) = *entry;
    PyMem_Free(old.entries);
}

/* As `place_of`, with room made. The caller counts a free place that it fills. */
static inline Entry *room_for(Kept *kept, const void *key) {
    if (4 * (size_t)kept->count >= 3 * (size_t)kept->places) resize(kept, Py_MAX(LEAST_PLACES, 2 * kept->places));
    return place_of(kept, key);
}

/* Later entries of the run move back, so that no search meets a gap before its key. */
static inline void take_out(Kept *kept, Entry *entry) {
    size_t mask = kept->places - 1, gap = entry - kept->entries;
    Py_XDECREF(entry->result);
    for (size_t at = (gap + 1) & mask; kept->entries[at].row.kind; at = (at + 1) & mask)
        if (((at - home_of(kept, &kept->entries[at].row)) & mask) >= ((at - gap) & mask)) {
            kept->entries[gap] = kept->entries[at];
            gap = at;
        }
    kept->entries[gap] = (Entry){0};
    if (8 * (size_t)--kept->count < kept->places && kept->places > LEAST_PLACES) resize(kept, kept->places / 2);
}

static inline void clear_kept(Kept *kept) {
    for (size_t at = 0; at < kept->places; at++) Py_XDECREF(kept->entries[at].result);
    PyMem_Free(kept->entries);
    *kept = (Kept){0};
}
