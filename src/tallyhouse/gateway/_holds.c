/* The passes over a round's holds. _holds.pyi describes the functions, and hold_rules.py defines them. */

#include "../native.h"
#include <stdbool.h>

#define CONNECTION_BITS 16
#define MOST_SEATS (1 << 16)

static size_t connection_of(int64_t lease) { return lease & ((1 << CONNECTION_BITS) - 1); }

static int append_index(PyObject *list, size_t index) {
    OWNED number = PyLong_FromSize_t(index);
    return number ? PyList_Append(list, number) : -1;
}

static PyObject *sort_out(PyObject *module, PyObject *args) {
    BORROWED(leases); BORROWED(seats); BORROWED(live); BORROWED(of_connection); BORROWED(unsure);
    if (!PyArg_ParseTuple(args, "y*y*y*y*y*", &leases, &seats, &live, &of_connection, &unsure)) return NULL;
    size_t size = COUNT(unsure, bool), used = 0;
    REQUIRE(leases.len == seats.len && COUNT(live, int64_t) == size && COUNT(of_connection, int64_t) == size);
    uint8_t running[MOST_SEATS / 8];
    OWNED rows = PyList_New(0);
    for (size_t row = 0; rows && row < COUNT(leases, int64_t); row++) {
        int64_t lease = AT(leases, int64_t, row);
        size_t connection = connection_of(lease), seat = AT(seats, int64_t, row);
        REQUIRE(connection < size);
        if (AT(live, int64_t, connection) == lease) {
            REQUIRE(seat < MOST_SEATS);
            while (used <= seat / 8) running[used++] = 0;
            running[seat / 8] |= 1 << seat % 8;
        } else if (!lease || AT(of_connection, int64_t, connection) != lease || AT(unsure, bool, connection)) {
            if (append_index(rows, row) < 0) return NULL;
        }
    }
    return rows ? Py_BuildValue("y#O", running, (Py_ssize_t)used, rows) : NULL;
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

static PyMethodDef functions[] = {
    {"sort_out", sort_out, METH_VARARGS, NULL},
    {"count_able", count_able, METH_VARARGS, NULL},
    {"find_any", find_any, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__holds(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_holds", NULL, -1, functions};
    return PyModule_Create(&definition);
}
