/* The passes over a round's holds. _holds.pyi describes the functions, and hold_rules.py defines them. */

#include "../../native.h"
#include <stdbool.h>

#define CONNECTION_BITS 16
#define MOST_SEATS (1 << 16)
#define MOST_GROUPS 256

static size_t connection_of(int64_t lease) { return lease & ((1 << CONNECTION_BITS) - 1); }

static int append_index(PyObject *list, size_t index) {
    OWNED number = PyLong_FromSize_t(index);
    return number ? PyList_Append(list, number) : -1;
}

/* A set of seats. Only its first `used` bytes have been written. */
typedef struct { Py_ssize_t used; uint8_t bytes[MOST_SEATS / 8]; } Seats;

static void add_seat(Seats *set, size_t seat) {
    while ((size_t)set->used <= seat / 8) set->bytes[set->used++] = 0;
    set->bytes[seat / 8] |= 1 << seat % 8;
}

static bool has_seat(Py_buffer set, size_t seat) {
    return seat / 8 < (size_t)set.len && AT(set, uint8_t, seat / 8) >> seat % 8 & 1;
}

/* Sets of seats in a dict, by a number that is mostly the same as the last. */
typedef struct { PyObject *sets, *(*box)(double), *last; double number; } Filing;

static int file_seat(Filing *filing, double number, size_t seat) {
    if (!filing->last || filing->number != number) {
        OWNED key = filing->box(number);
        OWNED empty = PyByteArray_FromStringAndSize(NULL, 0);
        if (!key || !empty || !(filing->last = PyDict_SetDefault(filing->sets, key, empty))) return -1;
        filing->number = number;
    }
    size_t used = PyByteArray_GET_SIZE(filing->last);
    if (used <= seat / 8) {
        if (PyByteArray_Resize(filing->last, seat / 8 + 1) < 0) return -1;
        memset(PyByteArray_AS_STRING(filing->last) + used, 0, seat / 8 + 1 - used);
    }
    PyByteArray_AS_STRING(filing->last)[seat / 8] |= 1 << seat % 8;
    return 0;
}

static PyObject *sort_out(PyObject *module, PyObject *args) {
    BORROWED(leases); BORROWED(seats); BORROWED(attempts); BORROWED(tasks); BORROWED(live); BORROWED(of_connection);
    BORROWED(is_behind); BORROWED(missed_since); BORROWED(given); BORROWED(received); BORROWED(arrived);
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*y*y*y*y*y*y*", &leases, &seats, &attempts, &tasks, &live, &of_connection,
                          &is_behind, &missed_since, &given, &received, &arrived))
        return NULL;
    size_t size = COUNT(is_behind, bool);
    REQUIRE(leases.len == seats.len && leases.len == attempts.len && leases.len == tasks.len);
    REQUIRE(COUNT(live, int64_t) == size && COUNT(of_connection, int64_t) == size && COUNT(missed_since, double) == size);
    REQUIRE(COUNT(given, int64_t) == size && COUNT(received, uint16_t) == size);
    Seats running;
    running.used = 0;
    OWNED reached_sets = PyDict_New(); OWNED unheard_sets = PyDict_New(); OWNED missed_sets = PyDict_New();
    OWNED rows = PyList_New(0);
    if (!reached_sets || !unheard_sets || !missed_sets || !rows) return NULL;
    Filing reached = {reached_sets, PyLong_FromDouble}, unheard = {unheard_sets, PyLong_FromDouble};
    Filing missed = {missed_sets, PyFloat_FromDouble};
    for (size_t row = 0; row < COUNT(leases, int64_t); row++) {
        int64_t lease = AT(leases, int64_t, row);
        size_t connection = connection_of(lease), seat = AT(seats, int64_t, row);
        REQUIRE(connection < size && (!lease || seat < MOST_SEATS));
        bool is_live = lease && AT(live, int64_t, connection) == lease;
        if (is_live) add_seat(&running, seat);
        bool has_arrived = has_seat(arrived, seat);
        if (is_live && has_arrived) continue; /* as nearly all are, so the other columns stay unread */
        if (!lease || AT(of_connection, int64_t, connection) != lease) {
            if (append_index(rows, row) < 0) return NULL;
            continue;
        }
        int64_t attempt = AT(attempts, int64_t, row), count = AT(given, int64_t, connection);
        uint16_t on_their_way = count - AT(received, uint16_t, connection);
        if (!has_arrived && AT(tasks, int64_t, row) <= count - on_their_way && file_seat(&reached, attempt, seat) < 0) return NULL;
        if (AT(is_behind, bool, connection)) {
            double since = AT(missed_since, double, connection);
            if (isfinite(since) && file_seat(&missed, since, seat) < 0) return NULL;
        } else if (!is_live && file_seat(&unheard, attempt, seat) < 0)
            return NULL;
    }
    return Py_BuildValue("y#OOOO", running.bytes, running.used, reached_sets, unheard_sets, missed_sets, rows);
}

static PyObject *group(PyObject *module, PyObject *args) {
    BORROWED(seats); BORROWED(numbers);
    if (!PyArg_ParseTuple(args, "y*y*", &seats, &numbers)) return NULL;
    REQUIRE(seats.len == numbers.len);
    size_t count = COUNT(seats, int64_t), top = 0;
    bool is_used[MOST_GROUPS] = {0};
    for (size_t row = 0; row < count; row++) {
        REQUIRE(AT(numbers, uint64_t, row) < MOST_GROUPS && AT(seats, uint64_t, row) < MOST_SEATS);
        is_used[AT(numbers, uint64_t, row)] = true;
        top = Py_MAX(top, AT(numbers, uint64_t, row) + 1);
    }
    OWNED groups = PyList_New(0);
    for (size_t number = 0; groups && number < top; number++) {
        if (!is_used[number]) continue;
        Seats set;
        set.used = 0;
        for (size_t row = 0; row < count; row++)
            if (AT(numbers, uint64_t, row) == number) add_seat(&set, AT(seats, uint64_t, row));
        OWNED item = Py_BuildValue("ny#", (Py_ssize_t)number, set.bytes, set.used);
        if (!item || PyList_Append(groups, item)) return NULL;
    }
    return Py_XNewRef(groups);
}

static size_t count_once(uint8_t *counted, const bool *able, size_t connection) {
    bool is_new = able[connection] && !(counted[connection / 8] >> connection % 8 & 1);
    counted[connection / 8] |= 1 << connection % 8;
    return is_new;
}

static PyObject *count_able(PyObject *module, PyObject *args) {
    BORROWED(leases); BORROWED(live); BORROWED(able);
    PyObject *others;
    if (!PyArg_ParseTuple(args, "y*O!y*y*", &leases, &PyList_Type, &others, &live, &able)) return NULL;
    size_t size = COUNT(able, bool), count = 0;
    REQUIRE(size <= 1 << CONNECTION_BITS && COUNT(live, int64_t) >= size);
    uint8_t counted[(1 << CONNECTION_BITS) / 8 + 1];
    memset(counted, 0, size / 8 + 1);
    for (size_t row = 0; row < COUNT(leases, int64_t); row++) {
        int64_t lease = AT(leases, int64_t, row);
        REQUIRE(connection_of(lease) < size);
        if (AT(live, int64_t, connection_of(lease)) == lease) count += count_once(counted, able.buf, connection_of(lease));
    }
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(others); at++) {
        size_t connection = PyLong_AsSize_t(PyList_GET_ITEM(others, at));
        REQUIRE(connection < size);
        count += count_once(counted, able.buf, connection);
    }
    return PyLong_FromSize_t(count);
}

static int compare_leases(const void *left, const void *right) {
    int64_t a = *(const int64_t *)left, b = *(const int64_t *)right;
    return (a > b) - (a < b);
}

static PyObject *find_any(PyObject *module, PyObject *args) {
    BORROWED(wanted);
    PyObject *rounds;
    if (!PyArg_ParseTuple(args, "O!y*", &PyList_Type, &rounds, &wanted)) return NULL;
    uint8_t may_match[(1 << CONNECTION_BITS) / 8] = {0};
    for (size_t at = 0; at < COUNT(wanted, int64_t); at++) {
        size_t connection = connection_of(AT(wanted, int64_t, at));
        may_match[connection / 8] |= 1 << connection % 8;
    }
    OWNED found = PyList_New(0);
    for (Py_ssize_t index = 0; found && index < PyList_GET_SIZE(rounds); index++) {
        BORROWED(leases);
        if (PyObject_GetBuffer(PyList_GET_ITEM(rounds, index), &leases, PyBUF_SIMPLE) < 0) return NULL;
        for (const int64_t *lease = leases.buf, *end = lease + COUNT(leases, int64_t); lease < end; lease++) {
            size_t connection = connection_of(*lease);
            if (!(may_match[connection / 8] >> connection % 8 & 1)) continue;
            if (!bsearch(lease, wanted.buf, COUNT(wanted, int64_t), sizeof *lease, compare_leases)) continue;
            if (append_index(found, index) < 0) return NULL;
            break;
        }
    }
    return Py_XNewRef(found);
}

static PyObject *leased(PyObject *module, PyObject *args) {
    BORROWED(workers); BORROWED(leases); BORROWED(wanted);
    if (!PyArg_ParseTuple(args, "y*y*y*", &workers, &leases, &wanted)) return NULL;
    REQUIRE(workers.len == leases.len);
    bool may_match[1 << 12] = {0};
    for (size_t at = 0; at < COUNT(wanted, int64_t); at++) may_match[AT(wanted, uint64_t, at) % sizeof may_match] = true;
    OWNED found = PySet_New(NULL);
    for (size_t row = 0; found && row < COUNT(workers, int64_t); row++) {
        const int64_t *worker = &AT(workers, int64_t, row);
        if (!may_match[(uint64_t)*worker % sizeof may_match] || !AT(leases, int64_t, row)) continue;
        if (!bsearch(worker, wanted.buf, COUNT(wanted, int64_t), sizeof *worker, compare_leases)) continue;
        OWNED number = PyLong_FromLongLong(*worker);
        if (!number || PySet_Add(found, number)) return NULL;
    }
    return Py_XNewRef(found);
}

static PyObject *holders(PyObject *module, PyObject *args) {
    BORROWED(leases); BORROWED(seats); BORROWED(wanted); BORROWED(of_connection);
    if (!PyArg_ParseTuple(args, "y*y*y*y*", &leases, &seats, &wanted, &of_connection)) return NULL;
    REQUIRE(leases.len == seats.len);
    BUFFER(connections); BUFFER(theirs);
    for (size_t row = 0; row < COUNT(leases, int64_t); row++) {
        size_t seat = AT(seats, int64_t, row);
        if (!has_seat(wanted, seat)) continue;
        int64_t lease = AT(leases, int64_t, row);
        size_t connection = connection_of(lease);
        REQUIRE(connection < COUNT(of_connection, int64_t));
        if (!lease || AT(of_connection, int64_t, connection) != lease) continue;
        append(&connections, &connection, sizeof connection);
        append(&theirs, &seat, sizeof seat);
    }
    return Py_BuildValue("y#y#", BYTES(connections), BYTES(theirs));
}

static PyMethodDef functions[] = {
    {"sort_out", sort_out, METH_VARARGS, NULL},
    {"group", group, METH_VARARGS, NULL},
    {"count_able", count_able, METH_VARARGS, NULL},
    {"find_any", find_any, METH_VARARGS, NULL},
    {"leased", leased, METH_VARARGS, NULL},
    {"holders", holders, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__holds(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_holds", NULL, -1, functions};
    return PyModule_Create(&definition);
}
