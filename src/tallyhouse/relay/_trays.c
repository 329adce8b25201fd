/* A relay's side of its workers' trays. _trays.pyi describes the methods. Nothing in a tray is trusted. */

#include "../wire/spans.h"
#include "../wire/tray.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

typedef struct {
    Tray *tray;
    uint32_t taken, read;
} Place;

typedef struct {
    PyObject_HEAD
    Place *places;
    size_t size, top;
    int is_watched;
} Trays;

static void take(Place *place, Buffer *data) {
    if (!place->tray) return;
    size_t size = (uint32_t)(place->tray->put - place->taken), at = place->taken % RING_BYTES;
    if (!size || size > RING_BYTES) return;
    size_t first = Py_MIN(size, RING_BYTES - at);
    append(data, place->tray->ring + at, first), append(data, place->tray->ring, size - first);
    PUBLISH(place->tray->taken, place->taken += size);
}

static void unmap(Place *place) {
    if (place->tray) munmap(place->tray, PAGE_BYTES);
    *place = (Place){0};
}

static PyObject *attach(Trays *trays, PyObject *args) {
    Py_ssize_t number;
    int descriptor;
    if (!PyArg_ParseTuple(args, "ni", &number, &descriptor)) return NULL;
    REQUIRE((size_t)number < trays->size && !trays->places[number].tray);
    int seals = fcntl(descriptor, F_GET_SEALS);
    struct stat file;
    if (seals < 0 || !(seals & F_SEAL_SHRINK) || fstat(descriptor, &file) || file.st_size != PAGE_BYTES) Py_RETURN_FALSE;
    Tray *tray = mmap(NULL, PAGE_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
    if (tray == MAP_FAILED) Py_RETURN_FALSE;
    tray->is_watched = trays->is_watched;
    trays->places[number] = (Place){tray};
    trays->top = Py_MAX(trays->top, (size_t)number + 1);
    Py_RETURN_TRUE;
}

static PyObject *detach(Trays *trays, PyObject *args) {
    Py_ssize_t number;
    if (!PyArg_ParseTuple(args, "n", &number)) return NULL;
    REQUIRE((size_t)number < trays->size);
    BUFFER(data);
    take(&trays->places[number], &data);
    unmap(&trays->places[number]);
    return Py_BuildValue("y#", BYTES(data));
}

static PyObject *watch(Trays *trays, PyObject *args) {
    if (!PyArg_ParseTuple(args, "p", &trays->is_watched)) return NULL;
    for (Place *place = trays->places; place < trays->places + trays->top; place++)
        if (place->tray) place->tray->is_watched = trays->is_watched;
    Py_RETURN_NONE;
}

static PyObject *merge(Trays *trays, PyObject *args) {
    BORROWED(read_table); BORROWED(read_data);
    if (!PyArg_ParseTuple(args, "y*y*", &read_table, &read_data)) return NULL;
    if (!trays->top) return Py_NewRef(args);
    Place *places = trays->places, *end = places + trays->top;
    for (Place *place = places; place < end; place++) __builtin_prefetch(place->tray);
    for (Place *place = places; place < end; place++)
        if (place->tray && place->tray->put != place->taken) {
            __builtin_prefetch(place->tray->ring + place->taken % RING_BYTES);
            __builtin_prefetch(place->tray->ring + (place->taken + 64) % RING_BYTES);
            __builtin_prefetch(place->tray->ring + (place->tray->put - 1) % RING_BYTES);
        }
    BUFFER(table); BUFFER(data); BUFFER(marks);
    char *has_spoken = memset(reserve(&marks, trays->top), 0, trays->top);
    for (size_t at = 0; at < COUNT(read_table, Span); at++) {
        Span span = AT(read_table, Span, at);
        REQUIRE(is_within(span, trays->size, read_data.len));
        Place *place = &places[span.connection];
        size_t start = data.size;
        take(place, &data);
        append(&data, (char *)read_data.buf + span.start, span.stop - span.start);
        add_span(&table, span.connection, start, data.size);
        if (!place->tray) continue;
        PUBLISH(place->tray->read, place->read += span.stop - span.start);
        has_spoken[span.connection] = 1;
    }
    for (size_t number = 0; number < trays->top; number++) {
        size_t start = data.size;
        if (!has_spoken[number]) take(&places[number], &data);
        add_span(&table, number, start, data.size);
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static void free_trays(Trays *trays) {
    for (size_t number = 0; number < trays->top; number++) unmap(&trays->places[number]);
    PyMem_Free(trays->places);
    Py_TYPE(trays)->tp_free(trays);
}

static PyObject *new_trays(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "n", &size)) return NULL;
    OWNED made = type->tp_alloc(type, 0);
    Trays *trays = (Trays *)made;
    if (!made) return NULL;
    trays->places = PyMem_Calloc(trays->size = size, sizeof(Place));
    return trays->places ? Py_NewRef(made) : PyErr_NoMemory();
}

static PyMethodDef methods[] = {
    {"attach", (PyCFunction)attach, METH_VARARGS, NULL},
    {"detach", (PyCFunction)detach, METH_VARARGS, NULL},
    {"watch", (PyCFunction)watch, METH_VARARGS, NULL},
    {"merge", (PyCFunction)merge, METH_VARARGS, NULL},
    {NULL},
};

static PyTypeObject TraysType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tallyhouse.relay._trays.Trays", .tp_basicsize = sizeof(Trays),
    .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = new_trays, .tp_dealloc = (destructor)free_trays, .tp_methods = methods,
};

PyMODINIT_FUNC PyInit__trays(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_trays", NULL, -1, NULL};
    OWNED module = PyModule_Create(&definition);
    return !module || PyModule_AddType(module, &TraysType) ? NULL : Py_NewRef(module);
}
