/* How a connection's frames reach it: ROUTE in presence/relays.py. A direct worker's link is 0. */

#pragma once
#include "../wire/relay.h"

typedef struct { uint32_t serial; uint16_t link, number; } Route;

/* Room for `size` more bytes at the end of a link's bytearray, or NULL with an exception. */
static inline char *extend(PyObject *by_link, size_t link, size_t size) {
    PyObject *bytes = PyList_GetItem(by_link, link);
    if (!bytes) return NULL;
    if (!PyByteArray_Check(bytes)) return PyErr_SetString(PyExc_TypeError, "each link needs a bytearray"), NULL;
    Py_ssize_t start = PyByteArray_GET_SIZE(bytes);
    return PyByteArray_Resize(bytes, start + size) ? NULL : PyByteArray_AS_STRING(bytes) + start;
}
