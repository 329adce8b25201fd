/* What a gateway knows of each connection, in one block of memory: see table.py. */

#pragma once
#include "../native.h"

#include <stdbool.h>

#define CONNECTION_BITS 16
#define CONNECTIONS (1 << CONNECTION_BITS)
#define TABLE_ROWS (CONNECTIONS + 192) /* so that one row's columns do not compete for a place in the cache */

/* Each with its format in Python. Roster, Leases and Relays, in that order, say what they mean. */
#define COLUMNS(X) \
    X(worker, uint64_t, "Q") X(heard, double, "d") X(heard_within, double, "d") X(pool, int64_t, "l") \
    X(ready, uint8_t, "?") X(live, uint8_t, "?") X(unsure, uint8_t, "?") X(leaving, uint8_t, "?") \
    X(moving, uint8_t, "?") X(zone, uint8_t, "B") X(capacity, uint16_t, "H") X(given, int64_t, "l") \
    X(done, uint16_t, "H") X(received, uint16_t, "H") X(busy_until, double, "d") X(straggling_until, double, "d") \
    X(held_for, uint8_t, "B") \
    X(lease, int64_t, "l") X(live_lease, int64_t, "l") X(was_live, uint8_t, "?") X(was_able, uint8_t, "?") \
    X(is_stirred, uint8_t, "?") X(is_behind, uint8_t, "?") X(missed_since, double, "d") X(reached_at, double, "d") \
    X(came_back, double, "d") X(heard_again_at, double, "d") \
    X(is_relayed, uint8_t, "?") X(flags, uint8_t, "B")

#define DECLARE(name, type, format) type name[TABLE_ROWS];
typedef struct { COLUMNS(DECLARE) } Table;

/* These two are for the "O&" of PyArg_ParseTuple. A table's memory lasts as long as its object does. */
static inline int to_table(PyObject *object, Table **table) {
    BORROWED(memory);
    if (PyObject_GetBuffer(object, &memory, PyBUF_WRITABLE) < 0) return 0;
    *table = memory.buf;
    return memory.len == sizeof(Table) || PyErr_Format(PyExc_ValueError, "that is not a table");
}

static inline int to_top(PyObject *object, size_t *top) {
    return (*top = PyLong_AsSize_t(object)) <= CONNECTIONS || PyErr_Format(PyExc_ValueError, "too many rows");
}

static inline uint16_t connection_of(int64_t lease) { return lease; }
static inline bool is_open(const Table *table, int64_t lease) { return lease && table->lease[connection_of(lease)] == lease; }
static inline int16_t busy_slots(const Table *table, size_t at) { return (uint16_t)(table->given[at] - table->done[at]); }
static inline int free_slots(const Table *table, size_t at) { return table->capacity[at] - busy_slots(table, at); }
static inline bool is_able(const Table *table, size_t at) { return table->live[at] & !(table->leaving[at] | table->unsure[at]); }

/* These take over the item, which may be NULL, and return -1 with an exception. */
static inline int add_to_list(PyObject *list, PyObject *item) {
    OWNED owned = item;
    return owned ? PyList_Append(list, owned) : -1;
}

static inline int add_to_set(PyObject *set, PyObject *item) {
    OWNED owned = item;
    return owned ? PySet_Add(set, owned) : -1;
}
