/* One round's holds. */

#pragma once
#include "../../wire/seat_sets.h"
#include "../table.h"

#include <math.h>

#define HOLD_COLUMNS 5

/* assignment.py's Holds, which lie one after another in a bytearray. */
typedef struct { size_t count; int64_t *workers, *leases, *seats, *attempts, *tasks; } Holds;

static inline int to_holds(PyObject *object, Holds *holds) {
    if (!PyByteArray_Check(object)) return PyErr_SetString(PyExc_TypeError, "holds must be a bytearray"), 0;
    size_t count = PyByteArray_GET_SIZE(object) / (HOLD_COLUMNS * sizeof(int64_t));
    int64_t *at = (int64_t *)PyByteArray_AS_STRING(object);
    *holds = (Holds){count, at, at + count, at + 2 * count, at + 3 * count, at + 4 * count};
    return 1;
}

static inline PyObject *kept_rows(Holds holds, const uint8_t *is_kept, size_t count) {
    PyObject *kept = PyByteArray_FromStringAndSize(NULL, HOLD_COLUMNS * count * sizeof(int64_t));
    int64_t *to = kept ? (int64_t *)PyByteArray_AS_STRING(kept) : NULL, *from = holds.workers;
    for (size_t first = 0, size; kept && first < holds.count; first += size + 1, to += size) {
        const uint8_t *gap = memchr(is_kept + first, 0, holds.count - first);
        size = (gap ? (size_t)(gap - is_kept) : holds.count) - first;
        for (size_t column = 0; column < HOLD_COLUMNS; column++)
            memcpy(to + column * count, from + column * holds.count + first, size * sizeof *to);
    }
    return kept;
}
