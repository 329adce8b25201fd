/* The loops of encryption.py. They only call Python's `ssl`. _encryption.pyi describes the functions. */

#include "../spans.h"

/* OpenSSL's buffers keep their largest size while the connection lasts, so it is given no more at once. */
#define PIECE_BYTES 8192
#define RECORD_BYTES 16384 /* the most that one holds, by the standard */

/* The fields of encryption.py's Session. */
enum { FEED, DECRYPT, ENCRYPT, COLLECT, INCOMING, FIELDS };

static PyObject *PENDING, *SSL_ERROR, *WANT_READ, *RECORD_SIZE;

static PyObject *session_of(PyObject *sessions, size_t connection) {
    PyObject *session = PyList_GET_ITEM(sessions, connection);
    return PyTuple_Check(session) && PyTuple_GET_SIZE(session) == FIELDS ? session : NULL;
}

/* Calls one of the session's methods with the next piece of the span, and takes that piece off it. */
static int pass_piece(PyObject *session, int method, const char *data, Span *span) {
    size_t size = Py_MIN(span->stop - span->start, PIECE_BYTES);
    OWNED piece = PyBytes_FromStringAndSize(data + span->start, size);
    OWNED count = piece ? PyObject_CallOneArg(PyTuple_GET_ITEM(session, method), piece) : NULL;
    span->start += size;
    return count != NULL;
}

static int has_unread(PyObject *session) {
    OWNED pending = PyObject_GetAttr(PyTuple_GET_ITEM(session, INCOMING), PENDING);
    return pending && PyObject_IsTrue(pending);
}

/* Returns whether the error that is set was of this kind, in which case it is cleared. */
static int caught(PyObject *kind) {
    if (!PyErr_ExceptionMatches(kind)) return 0;
    PyErr_Clear();
    return 1;
}

/* Appends every record that is now whole. Returns whether the session goes on; if not, an error may be set. */
static int decrypt_span(PyObject *session, const char *data, Span span, Buffer *plain) {
    while (span.start < span.stop) {
        if (!pass_piece(session, FEED, data, &span)) return 0;
        do {
            OWNED room = PyMemoryView_FromMemory(reserve(plain, RECORD_BYTES), RECORD_BYTES, PyBUF_WRITE);
            if (!room) return 0;
            PyObject *arguments[] = {RECORD_SIZE, room};
            OWNED size = PyObject_Vectorcall(PyTuple_GET_ITEM(session, DECRYPT), arguments, 2, NULL);
            if (!size && caught(WANT_READ)) break;
            if (!size || PyLong_AsSsize_t(size) <= 0) return 0;
            plain->size += PyLong_AsSsize_t(size);
        } while (has_unread(session));
    }
    return !PyErr_Occurred();
}

/* Appends a record for each piece. Returns whether the session goes on; if not, an error is set. */
static int encrypt_span(PyObject *session, const char *data, Span span, Buffer *records) {
    while (span.start < span.stop) {
        if (!pass_piece(session, ENCRYPT, data, &span)) return 0;
        OWNED record = PyObject_CallNoArgs(PyTuple_GET_ITEM(session, COLLECT));
        char *bytes;
        Py_ssize_t size;
        if (!record || PyBytes_AsStringAndSize(record, &bytes, &size)) return 0;
        append(records, bytes, size);
    }
    return 1;
}

static PyObject *convert(PyObject *args, int (*convert_span)(PyObject *, const char *, Span, Buffer *)) {
    PyObject *sessions;
    BORROWED(table); BORROWED(data);
    if (!PyArg_ParseTuple(args, "O!y*y*", &PyList_Type, &sessions, &table, &data)) return NULL;
    BUFFER(new_table); BUFFER(new_data); BUFFER(ended);
    for (size_t at = 0; at < COUNT(table, Span); at++) {
        Span span = AT(table, Span, at);
        REQUIRE(is_within(span, PyList_GET_SIZE(sessions), data.len));
        OWNED session = Py_XNewRef(session_of(sessions, span.connection));
        size_t start = new_data.size;
        if (session && !convert_span(session, data.buf, span, &new_data)) {
            if (PyErr_Occurred() && !caught(SSL_ERROR)) return NULL;
            append(&ended, &span.connection, sizeof span.connection);
        }
        REQUIRE(new_data.size <= UINT32_MAX);
        add_span(&new_table, span.connection, start, new_data.size);
    }
    return Py_BuildValue("y#y#y#", BYTES(new_table), BYTES(new_data), BYTES(ended));
}

static PyObject *decrypt(PyObject *module, PyObject *args) { return convert(args, decrypt_span); }
static PyObject *encrypt(PyObject *module, PyObject *args) { return convert(args, encrypt_span); }

static PyMethodDef functions[] = {
    {"decrypt", decrypt, METH_VARARGS, NULL},
    {"encrypt", encrypt, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__encryption(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_encryption", NULL, -1, functions};
    OWNED ssl = PyImport_ImportModule("ssl");
    if (!ssl || !(SSL_ERROR = PyObject_GetAttrString(ssl, "SSLError")) ||
        !(WANT_READ = PyObject_GetAttrString(ssl, "SSLWantReadError")) ||
        !(PENDING = PyUnicode_InternFromString("pending")) || !(RECORD_SIZE = PyLong_FromLong(RECORD_BYTES)))
        return NULL;
    return PyModule_Create(&definition);
}
