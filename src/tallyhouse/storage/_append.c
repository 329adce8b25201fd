/* The log's usual write, with its mark. _append.pyi describes it. */

#include "../native.h"

#include <fcntl.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int write_synced(const char *path, off_t offset, const struct iovec parts[2], int uncache) {
    int descriptor = open(path, O_WRONLY | O_DSYNC | O_CLOEXEC);
    if (descriptor < 0) return 0;
    int is_done = pwritev(descriptor, parts, 2, offset) == (ssize_t)(parts[0].iov_len + parts[1].iov_len);
    if (uncache) posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    return !close(descriptor) && is_done;
}

static int overwrite_own(const char *path, struct iovec data) {
    struct stat found;
    int descriptor = open(path, O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (descriptor < 0) return 0;
    int is_done = !fstat(descriptor, &found) && found.st_uid == geteuid() && found.st_nlink == 1 &&
                  pwrite(descriptor, data.iov_base, data.iov_len, 0) == (ssize_t)data.iov_len;
    close(descriptor);
    return is_done;
}

/* From `begun` until `ended` the write belongs to the serving thread, which only reads these `bytes`. */
typedef struct {
    PyObject_HEAD
    sem_t begun;
    int ended; /* an eventfd */
    atomic_bool is_stopped, is_done;
    PyObject *path, *header, *body, *mark_path, *mark; /* NULL between writes */
    long long offset;
    int uncache;
} Appender;

static struct iovec part_of(PyObject *bytes) { return (struct iovec){PyBytes_AS_STRING(bytes), PyBytes_GET_SIZE(bytes)}; }

static PyObject *serve(Appender *self, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    while (!self->is_stopped) {
        if (sem_wait(&self->begun) || self->is_stopped) continue;
        struct iovec parts[2] = {part_of(self->header), part_of(self->body)};
        self->is_done = write_synced(PyBytes_AS_STRING(self->path), self->offset, parts, self->uncache) &&
                        overwrite_own(PyBytes_AS_STRING(self->mark_path), part_of(self->mark));
        eventfd_write(self->ended, 1);
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *stop(Appender *self, PyObject *unused) {
    self->is_stopped = 1;
    sem_post(&self->begun);
    Py_RETURN_NONE;
}

static PyObject *descriptor(Appender *self, PyObject *unused) { return PyLong_FromLong(self->ended); }

static PyObject *begin(Appender *self, PyObject *args) {
    REQUIRE(!self->path && !self->is_stopped);
    OWNED path = NULL;
    OWNED mark_path = NULL;
    PyObject *header, *body, *mark;
    if (!PyArg_ParseTuple(args, "O&LSSpO&S", PyUnicode_FSConverter, &path, &self->offset, &header, &body,
                          &self->uncache, PyUnicode_FSConverter, &mark_path, &mark))
        return NULL;
    self->path = Py_NewRef(path), self->header = Py_NewRef(header), self->body = Py_NewRef(body);
    self->mark_path = Py_NewRef(mark_path), self->mark = Py_NewRef(mark);
    sem_post(&self->begun);
    Py_RETURN_NONE;
}

static void let_go(Appender *self) {
    Py_CLEAR(self->path); Py_CLEAR(self->header); Py_CLEAR(self->body);
    Py_CLEAR(self->mark_path); Py_CLEAR(self->mark);
}

static PyObject *finish(Appender *self, PyObject *unused) {
    REQUIRE(self->path && !self->is_stopped);
    for (eventfd_t count; eventfd_read(self->ended, &count);)
        if (errno != EINTR) return PyErr_SetFromErrno(PyExc_OSError);
    int is_done = self->is_done;
    let_go(self);
    return PyBool_FromLong(is_done);
}

static PyObject *appender_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Appender *self = (Appender *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    sem_init(&self->begun, 0, 0);
    if ((self->ended = eventfd(0, EFD_CLOEXEC)) < 0) {
        PyErr_SetFromErrno(PyExc_OSError);
        Py_CLEAR(self);
    }
    return (PyObject *)self;
}

static void appender_free(Appender *self) {
    let_go(self);
    sem_destroy(&self->begun);
    if (self->ended >= 0) close(self->ended);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {
    {"serve", (PyCFunction)serve, METH_NOARGS},
    {"stop", (PyCFunction)stop, METH_NOARGS},
    {"fileno", (PyCFunction)descriptor, METH_NOARGS},
    {"begin", (PyCFunction)begin, METH_VARARGS},
    {"finish", (PyCFunction)finish, METH_NOARGS},
    {NULL},
};

static PyTypeObject AppenderType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "tallyhouse.storage._append.Appender",
    .tp_basicsize = sizeof(Appender),
    .tp_new = appender_new,
    .tp_dealloc = (destructor)appender_free,
    .tp_methods = methods,
};

PyMODINIT_FUNC PyInit__append(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_append", NULL, -1};
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &AppenderType) < 0) Py_CLEAR(module);
    return module;
}
