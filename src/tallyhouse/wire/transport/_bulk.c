/* Reads and writes many sockets in one call. _bulk.pyi describes the functions. */

#include "../spans.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#define EVENTS (EPOLLIN | EPOLLRDHUP | EPOLLET)
#define READ_BYTES (256 << 10)
#define POLL_BYTES (4 << 20) /* past this, each further socket gets only a small read */
#define SMALL_BYTES 4096
#define SMALL_WRITE_BYTES (64 << 10) /* which a tick's frames for a relay fit in */
#define SMALL_WRITES_BYTES (4 << 20) /* past this in all, only writes of SMALL_BYTES are small */

enum { OTHER, DIRECT, BACKLOGGED };

/* An event's data holds the connection's number above its descriptor. */
static PyObject *watch(PyObject *module, PyObject *args) {
    int epoll, descriptor;
    uint32_t connection, events;
    if (!PyArg_ParseTuple(args, "iiII", &epoll, &descriptor, &connection, &events)) return NULL;
    struct epoll_event event = {events, {.u64 = (uint64_t)connection << 32 | descriptor}};
    if (epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *read_ready(PyObject *module, PyObject *args) {
    int epoll, most;
    BORROWED(modes);
    if (!PyArg_ParseTuple(args, "iiy*", &epoll, &most, &modes)) return NULL;
    REQUIRE(most > 0);
    static Buffer data; /* kept, since the allocator may give so much back to the kernel each time that it is freed */
    data.size = 0;
    BUFFER(found); BUFFER(table); BUFFER(others);
    struct epoll_event *events = (void *)reserve(&found, most * sizeof *events);
    int count = epoll_wait(epoll, events, most, 0);
    if (count < 0) return PyErr_SetFromErrno(PyExc_OSError);
    for (struct epoll_event *event = events; event < events + count; event++) {
        int connection = event->data.u64 >> 32, descriptor = (uint32_t)event->data.u64;
        ssize_t size = 0, room = data.size < POLL_BYTES ? READ_BYTES : SMALL_BYTES;
        if (connection < modes.len && AT(modes, uint8_t, connection) != OTHER)
            size = recv(descriptor, reserve(&data, room), room, 0);
        if (size > 0) {
            add_span(&table, connection, data.size, data.size + size);
            data.size += size;
            if (size == room || event->events != EPOLLIN) { /* more bytes, or the end, would raise no new edge */
                event->events = EVENTS;
                epoll_ctl(epoll, EPOLL_CTL_MOD, descriptor, event);
            }
        } else if (size == 0 || errno != EAGAIN)
            append(&others, &connection, sizeof connection);
    }
    return Py_BuildValue("y#y#y#", BYTES(table), BYTES(data), BYTES(others));
}

static PyObject *pick_small(PyObject *module, PyObject *args) {
    BORROWED(table); BORROWED(modes);
    if (!PyArg_ParseTuple(args, "y*w*", &table, &modes)) return NULL;
    BUFFER(small); BUFFER(rest);
    size_t picked = 0;
    for (size_t at = 0; at < COUNT(table, Span); at++) {
        Span span = AT(table, Span, at);
        REQUIRE(is_within(span, modes.len, UINT32_MAX));
        uint8_t *mode = &AT(modes, uint8_t, span.connection);
        size_t size = span.stop - span.start;
        if (*mode == DIRECT && size > (picked < SMALL_WRITES_BYTES ? SMALL_WRITE_BYTES : SMALL_BYTES)) *mode = BACKLOGGED;
        picked += *mode == DIRECT ? size : 0;
        add_span(*mode == DIRECT ? &small : &rest, span.connection, span.start, span.stop);
    }
    return Py_BuildValue("y#y#", BYTES(small), BYTES(rest));
}

static PyObject *write_direct(PyObject *module, PyObject *args) {
    BORROWED(table); BORROWED(data); BORROWED(modes); BORROWED(descriptors);
    if (!PyArg_ParseTuple(args, "y*y*w*y*", &table, &data, &modes, &descriptors)) return NULL;
    REQUIRE(COUNT(descriptors, int) == (size_t)modes.len);
    BUFFER(unsent);
    for (size_t at = 0; at < COUNT(table, Span); at++) {
        Span span = AT(table, Span, at);
        REQUIRE(is_within(span, modes.len, data.len));
        uint8_t *mode = &AT(modes, uint8_t, span.connection);
        if (*mode == DIRECT) {
            int descriptor = AT(descriptors, int, span.connection);
            ssize_t sent = send(descriptor, (char *)data.buf + span.start, span.stop - span.start, MSG_NOSIGNAL);
            if (sent > 0) span.start += sent;
            if (span.start < span.stop) *mode = BACKLOGGED;
        }
        add_span(&unsent, span.connection, span.start, span.stop);
    }
    return Py_BuildValue("y#", BYTES(unsent));
}

static PyMethodDef functions[] = {
    {"watch", watch, METH_VARARGS, NULL},
    {"read_ready", read_ready, METH_VARARGS, NULL},
    {"pick_small", pick_small, METH_VARARGS, NULL},
    {"write_direct", write_direct, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__bulk(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_bulk", NULL, -1, functions};
    OWNED module = PyModule_Create(&definition);
    if (!module || PyModule_AddIntMacro(module, EVENTS) || PyModule_AddIntMacro(module, OTHER) ||
        PyModule_AddIntMacro(module, DIRECT) || PyModule_AddIntMacro(module, BACKLOGGED))
        return NULL;
    return Py_NewRef(module);
}
