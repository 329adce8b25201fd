/* A hash table from workers to their marks, in a buffer that Python owns. _marks.pyi describes it. */

#include "../../../native.h"

#define AHEAD 16 /* places that are fetched before they are needed, since the table is seldom in the cache */

typedef struct PACKED {
    uint64_t worker, mark; /* a place with no mark is free */
} Place;

typedef struct PACKED {
    uint64_t value;
} Word;

static size_t home_of(uint64_t worker, size_t size) {
    return (unsigned __int128)(worker * 0x9E3779B97F4A7C15u) * size >> 64;
}

/* Where the worker is, or else the free place that it would take. NULL if the table is full. */
static Place *place_of(Place *table, size_t size, uint64_t worker) {
    size_t at = home_of(worker, size);
    for (size_t tries = 0; tries < size; tries++, at = at + 1 < size ? at + 1 : 0)
        if (!table[at].mark || table[at].worker == worker)
            return table + at;
    return NULL;
}

static PyObject *look_up(PyObject *module, PyObject *args) {
    BORROWED(table); BORROWED(workers);
    if (!PyArg_ParseTuple(args, "y*y*", &table, &workers))
        return NULL;
    size_t size = COUNT(table, Place), count = COUNT(workers, Word);
    OWNED marks = PyByteArray_FromStringAndSize(NULL, count * sizeof(Word));
    OWNED missing = PyList_New(0);
    if (!marks || !missing)
        return NULL;
    for (size_t i = 0; i < count; i++) {
        if (i + AHEAD < count)
            __builtin_prefetch((Place *)table.buf + home_of(AT(workers, Word, i + AHEAD).value, size));
        const Place *place = place_of(table.buf, size, AT(workers, Word, i).value);
        if ((((Word *)PyByteArray_AS_STRING(marks))[i].value = place ? place->mark : 0))
            continue;
        OWNED index = PyLong_FromSize_t(i);
        if (!index || PyList_Append(missing, index) < 0)
            return NULL;
    }
    return PyTuple_Pack(2, marks, missing);
}

static PyObject *put(PyObject *module, PyObject *args) {
    BORROWED(table); BORROWED(workers); BORROWED(marks);
    if (!PyArg_ParseTuple(args, "w*y*y*", &table, &workers, &marks))
        return NULL;
    REQUIRE(workers.len == marks.len);
    size_t added = 0;
    for (size_t i = 0; i < COUNT(workers, Word); i++) {
        Place given = {AT(workers, Word, i).value, AT(marks, Word, i).value};
        if (!given.mark)
            continue;
        Place *place = place_of(table.buf, COUNT(table, Place), given.worker);
        REQUIRE(place);
        added += !place->mark;
        *place = given;
    }
    return PyLong_FromSize_t(added);
}

static PyMethodDef functions[] = {{"look_up", look_up, METH_VARARGS}, {"put", put, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_marks", .m_methods = functions};

PyMODINIT_FUNC PyInit__marks(void) { return PyModule_Create(&definition); }
