/* The passes over a batch of results, between its reading and its outcomes. _results.pyi describes the functions. */

#include "../model/outcome.h"
#include "../wire/mesh.h"
#include "table.h"

#define MOST_LANES 8
#define MOST_PARTS (1 + 2 * MOST_LANES)
#define MEMO_BITS 11

/* A list of the rows and the blobs of each part. A row whose place is past the last part is left out. */
static PyObject *parts_of(const Py_buffer *rows, PyObject *blobs, const uint8_t *places, size_t count) {
    size_t sizes[256] = {0}, row_count = COUNT(*rows, Result);
    for (size_t at = 0; at < row_count; at++) sizes[places[at]]++;
    OWNED parts = PyList_New(0);
    Result *ends[MOST_PARTS];
    PyObject *own_blobs[MOST_PARTS];
    for (size_t place = 0; parts && place < count; place++) {
        OWNED part = PyBytes_FromStringAndSize(NULL, sizes[place] * sizeof(Result)); OWNED list = PyList_New(0);
        if (!part || !list || add_to_list(parts, PyTuple_Pack(2, part, list))) return NULL;
        ends[place] = (Result *)PyBytes_AS_STRING(part), own_blobs[place] = list;
    }
    for (const Result *row = rows->buf, *stop = row + row_count; parts && row < stop; row++) {
        size_t place = *places++;
        if (place >= count) continue;
        *ends[place]++ = *row;
        if (!has_blob(row->kind)) continue;
        PyObject *blob = PyList_GetItem(blobs, row->word);
        ends[place][-1].word = PyList_GET_SIZE(own_blobs[place]);
        if (!blob || PyList_Append(own_blobs[place], blob)) return NULL;
    }
    return Py_XNewRef(parts);
}

static PyObject *split(PyObject *module, PyObject *args) {
    BORROWED(rows); BORROWED(places);
    PyObject *blobs;
    int count;
    if (!PyArg_ParseTuple(args, "y*O!y*i", &rows, &PyList_Type, &blobs, &places, &count)) return NULL;
    REQUIRE(0 < count && count <= MOST_PARTS && (size_t)places.len == COUNT(rows, Result));
    return parts_of(&rows, blobs, places.buf, count);
}

static size_t slot_of(uint64_t origin) { return origin * 0x9E3779B97F4A7C15u >> (64 - MEMO_BITS); }

/* 0 for a round that cannot wait, then the lanes of fresh work, then those of late work. -1 with an exception. */
static int lane_of(uint64_t origin, PyObject *open_rounds, PyObject *distant, int lanes) {
    OWNED key = PyLong_FromUnsignedLongLong(origin);
    int is_open = key ? PySet_Contains(open_rounds, key) : -1;
    int may_wait = is_open > 0 ? PySet_Contains(distant, key) : is_open < 0 ? -1 : 1;
    return may_wait <= 0 ? may_wait : 1 + (int)((origin >> 32) * 0x9E3779B1u % 65521 % lanes) + (is_open ? 0 : lanes);
}

static PyObject *sort_into_lanes(PyObject *module, PyObject *args) {
    BORROWED(rows);
    PyObject *blobs, *open_rounds, *distant;
    int lanes;
    if (!PyArg_ParseTuple(args, "y*O!OOi", &rows, &PyList_Type, &blobs, &open_rounds, &distant, &lanes)) return NULL;
    REQUIRE(0 < lanes && lanes <= MOST_LANES);
    size_t count = COUNT(rows, Result);
    uint64_t keys[1 << MEMO_BITS];
    int8_t known[1 << MEMO_BITS];
    memset(known, -1, sizeof known);
    BUFFER(picked);
    uint8_t *places = (uint8_t *)reserve(&picked, count);
    for (size_t at = 0; at < count; at++) {
        Result row = AT(rows, Result, at);
        size_t slot = slot_of(row.origin);
        if (known[slot] < 0 || keys[slot] != row.origin) {
            if ((known[slot] = lane_of(row.origin, open_rounds, distant, lanes)) < 0) return NULL;
            keys[slot] = row.origin;
        }
        places[at] = has_blob(row.kind) ? 0 : known[slot];
    }
    return parts_of(&rows, blobs, places, 1 + 2 * lanes);
}

static PyObject *rounds_of(PyObject *module, PyObject *args) {
    BORROWED(rows);
    if (!PyArg_ParseTuple(args, "y*", &rows)) return NULL;
    size_t count = COUNT(rows, Result);
    OWNED places = PyDict_New();
    OWNED column = PyBytes_FromStringAndSize(NULL, count * sizeof(Py_ssize_t));
    if (!places || !column) return NULL;
    uint64_t keys[1 << MEMO_BITS];
    int32_t known[1 << MEMO_BITS];
    memset(known, -1, sizeof known);
    for (size_t at = 0; at < count; at++) {
        uint64_t origin = AT(rows, Result, at).origin;
        size_t slot = slot_of(origin);
        if (known[slot] < 0 || keys[slot] != origin) {
            OWNED key = PyLong_FromUnsignedLongLong(origin);
            OWNED next = PyLong_FromSsize_t(PyDict_GET_SIZE(places));
            PyObject *place = key && next ? PyDict_SetDefault(places, key, next) : NULL;
            if (!place) return NULL;
            keys[slot] = origin, known[slot] = PyLong_AsSsize_t(place);
        }
        ((Py_ssize_t *)PyBytes_AS_STRING(column))[at] = known[slot];
    }
    return Py_BuildValue("NO", PyDict_Keys(places), column);
}

static PyObject *find_absent(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(rows);
    if (!PyArg_ParseTuple(args, "O&y*", to_table, &table, &rows)) return NULL;
    size_t count = COUNT(rows, Result);
    BUFFER(marks);
    char *is_absent = reserve(&marks, count), has_any = false;
    const Result *row = rows.buf;
    const uint64_t *workers = table->worker;
    for (size_t at = 0; at < count; at++) has_any |= is_absent[at] = workers[row[at].connection] != row[at].worker;
    return PyBytes_FromStringAndSize(is_absent, has_any ? count : 0);
}

static PyObject *introduce(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(rows); BORROWED(told);
    double since, now;
    PyObject *known;
    if (!PyArg_ParseTuple(args, "O&y*O!w*dd", to_table, &table, &rows, &PyList_Type, &known, &told, &since, &now)) return NULL;
    size_t count = COUNT(rows, Result), connections = COUNT(told, double);
    OWNED zones = PyBytes_FromStringAndSize(NULL, count); OWNED names = PyDict_New();
    if (!zones || !names) return NULL;
    const Result *row = rows.buf;
    double *told_at = told.buf;
    for (size_t at = 0; at < count; at++, row++) {
        REQUIRE(row->connection < connections);
        PyBytes_AS_STRING(zones)[at] = table->zone[row->connection];
        if (told_at[row->connection] >= since) continue;
        told_at[row->connection] = now;
        OWNED worker = PyLong_FromUnsignedLongLong(row->worker);
        PyObject *name = worker ? PyList_GetItem(known, row->connection) : NULL;
        if (!name || PyDict_SetItem(names, worker, name)) return NULL;
    }
    return PyTuple_Pack(2, zones, names);
}

static PyObject *sort_outcomes(PyObject *module, PyObject *args) {
    BORROWED(rows); BORROWED(outcomes);
    PyObject *blobs;
    if (!PyArg_ParseTuple(args, "y*O!y*", &rows, &PyList_Type, &blobs, &outcomes)) return NULL;
    size_t count = COUNT(rows, Result), parts = 0;
    REQUIRE(COUNT(outcomes, uint32_t) == count);
    OWNED refused = PyDict_New();
    BUFFER(picked);
    uint8_t *places = memset(reserve(&picked, count), UINT8_MAX, count);
    const uint32_t *codes = outcomes.buf;
    for (size_t at = 0; refused && at < count; at++) {
        uint32_t code = codes[at];
        if (code < FIRST_CODE) continue;
        if (WAIT <= code && code <= RETIRED) places[at] = code - WAIT, parts = Py_MAX(parts, code - WAIT + 1);
        if (code > LAST_FAILURE && code != SECOND_SEAT && code != SEAT_TAKEN) continue;
        Result row = AT(rows, Result, at);
        OWNED name = Py_BuildValue("KKI", (unsigned long long)row.origin, (unsigned long long)row.worker, row.seat);
        OWNED outcome = PyLong_FromUnsignedLong(code);
        if (!name || !outcome || PyDict_SetItem(refused, name, outcome)) return NULL;
    }
    return Py_BuildValue("NO", parts ? parts_of(&rows, blobs, places, parts) : PyList_New(0), refused);
}

static PyObject *note_answered(PyObject *module, PyObject *args) {
    BORROWED(rows); BORROWED(outcomes);
    PyObject *by_key;
    if (!PyArg_ParseTuple(args, "y*y*O!", &rows, &outcomes, &PyDict_Type, &by_key)) return NULL;
    REQUIRE(COUNT(outcomes, uint32_t) == COUNT(rows, Result));
    struct { uint64_t key; char *seats; size_t size; } memo[1 << MEMO_BITS], *known;
    uint8_t is_used[1 << MEMO_BITS] = {0};
    for (size_t at = 0; at < COUNT(rows, Result); at++) {
        Result row = AT(rows, Result, at);
        known = &memo[slot_of(row.origin)];
        if (!is_used[known - memo] || known->key != row.origin) {
            OWNED key = PyLong_FromUnsignedLongLong(row.origin);
            if (!key) return NULL;
            PyObject *seats = PyDict_GetItem(by_key, key);
            REQUIRE(!seats || PyByteArray_Check(seats));
            is_used[known - memo] = true, known->key = row.origin, known->size = seats ? PyByteArray_GET_SIZE(seats) : 0;
            known->seats = seats ? PyByteArray_AS_STRING(seats) : NULL;
        }
        if (AT(outcomes, uint32_t, at) < FIRST_CODE && row.seat / 8 < known->size) known->seats[row.seat / 8] |= 1 << row.seat % 8;
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"split", split, METH_VARARGS, NULL},
    {"sort_into_lanes", sort_into_lanes, METH_VARARGS, NULL},
    {"rounds_of", rounds_of, METH_VARARGS, NULL},
    {"find_absent", find_absent, METH_VARARGS, NULL},
    {"introduce", introduce, METH_VARARGS, NULL},
    {"sort_outcomes", sort_outcomes, METH_VARARGS, NULL},
    {"note_answered", note_answered, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__results(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_results", NULL, -1, functions};
    return PyModule_Create(&definition);
}
