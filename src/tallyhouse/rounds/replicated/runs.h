/* The layouts and helpers that a shard's native modules share. */

#include "../../model/outcome.h"
#include "../../wire/mesh.h"
#include <stdbool.h>

#define MAX_SEATS 0xFFFF
#define ARRIVAL_BINS 20

/* The log holds results as runs. Each is this head, then its rows, then its blobs end to end. */
typedef struct PACKED {
    uint64_t origin;
    uint32_t outcome, blob_bytes;
    uint16_t count;
    uint8_t arrival_bin;
} Run;

typedef struct PACKED {
    uint64_t worker, word; /* a blob's word is its length */
    uint16_t seat;
    uint8_t kind;
} Row;

/* A seat's contribution: the counted one if any, else the first refused. */
typedef struct PACKED {
    uint64_t worker;
    uint32_t outcome;
} SeatOutcome;

typedef struct PACKED {
    uint32_t number, seat;
    uint64_t worker;
} Person; /* model.seal.CONTRIBUTOR, and a ledger's row */

typedef struct {
    Py_ssize_t count, blob_bytes;
} Load;

typedef struct {
    PyObject_HEAD
    PyObject *cells, *others, *accepted_runs; /* bytes, a dict, and bytes with room to spare */
    Py_ssize_t accepted_bytes;
    Py_ssize_t fanout;
    bool sealed;
    Load fresh, late; /* of the accepted runs */
    double started, deadline, expires, low, high;
    double rounded[4]; /* accepted besides; NaN where there are fewer */
    Py_ssize_t late_room, blob_room, result_room, growth, seats_each;
    PyObject *passed;
    uint64_t *counted; /* a Bloom filter of the workers with receipts, if a leader has made one */
} RoundResults;

typedef struct {
    uint64_t key;
    size_t index;
} Sorted;

static inline bool is_receipt(uint32_t outcome) { return outcome && outcome < FIRST_CODE; }
static inline uint64_t target_of(uint64_t origin, uint32_t receipt) { return origin >> 32 << 32 | receipt; }
static inline const Row *rows_of(const Run *run) { return (const Row *)(run + 1); }
static inline size_t run_bytes(const Run *run) { return sizeof(Run) + run->count * sizeof(Row) + run->blob_bytes; }

static inline SeatOutcome *cells_of(const RoundResults *sheet) {
    return (SeatOutcome *)PyBytes_AS_STRING(sheet->cells);
}

/* A worker has four bits of one word, and there are 16 for each seat, so at most 1 stranger in 200 passes. */
static inline size_t filter_words(const RoundResults *sheet) { return sheet->fanout / 4 + 1; }
static inline uint64_t scrambled(uint64_t worker) {
    uint64_t product = worker * 0x9E3779B97F4A7C15u;
    return (product ^ product >> 32) * 0xD6E8FEB86659FD93u;
}
static inline uint64_t *filter_word(const RoundResults *sheet, uint64_t worker) {
    return sheet->counted + ((scrambled(worker) >> 48) * filter_words(sheet) >> 16);
}
static inline uint64_t filter_bits(uint64_t worker) {
    uint64_t hash = scrambled(worker) >> 24, one = 1;
    return one << (hash & 63) | one << (hash >> 6 & 63) | one << (hash >> 12 & 63) | one << (hash >> 18 & 63);
}

/* What one result reads and writes. An entry's are spread over many rounds, and seldom in any cache.
 * Unless it is inlined first, GCC finds that it has no effect and drops the call. */
__attribute__((always_inline)) static inline void fetch_ahead(const RoundResults *sheet, uint32_t seat, uint64_t worker) {
    if (seat < sheet->fanout)
        __builtin_prefetch(cells_of(sheet) + seat);
    if (sheet->counted)
        __builtin_prefetch(filter_word(sheet, worker));
}

/* A borrowed value. NULL means that there is none, or that an exception is set. */
static inline PyObject *lookup(PyObject *dict, uint64_t key, PyTypeObject *type) {
    PyObject *boxed = PyLong_FromUnsignedLongLong(key);
    PyObject *found = boxed ? PyDict_GetItemWithError(dict, boxed) : NULL;
    Py_XDECREF(boxed);
    if (found && !Py_IS_TYPE(found, type))
        return PyErr_Format(PyExc_TypeError, "expected a %s", type->tp_name);
    return found;
}

/* Steps through runs, from a `previous` of NULL. Look for an exception at the end. */
static inline const Run *next_run(const Py_buffer *runs, const Run *previous) {
    const char *at = previous ? (const char *)previous + run_bytes(previous) : runs->buf;
    size_t left = (const char *)runs->buf + runs->len - at;
    const Run *run = (const Run *)at;
    if (left >= sizeof(Run) && left >= run_bytes(run) && run->arrival_bin < ARRIVAL_BINS)
        return run;
    if (left)
        PyErr_SetString(PyExc_ValueError, "a run of results is malformed");
    return NULL;
}

/* Takes the reference, which may be NULL from a call that failed. */
static inline int append_new(PyObject *list, PyObject *item) {
    int status = item ? PyList_Append(list, item) : -1;
    Py_XDECREF(item);
    return status;
}

/* A stable radix sort. `items` has room for twice `count`, and the half that holds the order is returned. */
static inline Sorted *sort(Sorted *items, size_t count) {
    Sorted *spare = items + count;
    uint64_t varying = 0;
    for (size_t i = 0; i < count; i++)
        varying |= items[i].key ^ items[0].key;
    for (int shift = 0; shift < 64; shift += 8) {
        if (!(varying >> shift & 0xFF))
            continue;
        size_t starts[257] = {0};
        for (size_t i = 0; i < count; i++)
            starts[(items[i].key >> shift & 0xFF) + 1]++;
        for (int digit = 1; digit < 256; digit++)
            starts[digit] += starts[digit - 1];
        for (size_t i = 0; i < count; i++)
            spare[starts[items[i].key >> shift & 0xFF]++] = items[i];
        Sorted *done = spare;
        spare = items;
        items = done;
    }
    return items;
}
