/* What the native modules share: growing buffers and borrowed columns.
 *
 * tests/test_native.py holds their layouts and constants to Python's. */

#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "rows are read and written as they lie in memory");

#define PACKED __attribute__((packed))

typedef struct { char *data; size_t size, room; } Buffer;

static inline void free_buffer(Buffer *buffer) { PyMem_Free(buffer->data); }
static inline void free_object(PyObject **object) { Py_XDECREF(*object); }

/* Variables that are let go of when their block ends. */
#define BUFFER(name) __attribute__((cleanup(free_buffer))) Buffer name = {0}
#define BORROWED(name) __attribute__((cleanup(PyBuffer_Release))) Py_buffer name = {0}
#define OWNED __attribute__((cleanup(free_object))) PyObject *

#define COUNT(borrowed, type) ((size_t)(borrowed).len / sizeof(type))
#define AT(borrowed, type, index) ((type *)(borrowed).buf)[index]
/* As two arguments for the "y#" of Py_BuildValue. */
#define BYTES(buffer) (buffer).data ? (buffer).data : "", (Py_ssize_t)(buffer).size
#define REQUIRE(condition) \
    if (!(condition)) return PyErr_Format(PyExc_ValueError, "%s needs %s", __func__, #condition)

/* Room for `size` more bytes. Out of memory, the process ends and its supervisor starts another. */
static inline char *reserve(Buffer *buffer, size_t size) {
    if (!buffer->data || buffer->size + size > buffer->room) {
        buffer->room = 2 * (buffer->size + size) + 4096;
        if (!(buffer->data = PyMem_Realloc(buffer->data, buffer->room))) Py_FatalError("out of memory");
    }
    return buffer->data + buffer->size;
}

static inline void append(Buffer *buffer, const void *data, size_t size) {
    memcpy(reserve(buffer, size), data, size);
    buffer->size += size;
}
