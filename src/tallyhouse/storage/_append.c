/* The log's usual write, with its mark. _append.pyi describes it. */

#include "../native.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

/* Returns 0, or an error's number. After a short write, the next attempt gives the reason. */
static int write_synced(const char *path, off_t offset, struct iovec parts[2]) {
    int error = 0, descriptor = open(path, O_WRONLY | O_DSYNC | O_CLOEXEC);
    if (descriptor < 0) return errno;
    while (!error && parts[0].iov_len + parts[1].iov_len) {
        ssize_t written = pwritev(descriptor, parts, 2, offset);
        if (written <= 0) {
            error = !written ? EIO : errno == EINTR ? 0 : errno;
            continue;
        }
        offset += written;
        for (struct iovec *part = parts; part < parts + 2; part++) {
            size_t done = Py_MIN((size_t)written, part->iov_len);
            *part = (struct iovec){(char *)part->iov_base + done, part->iov_len - done};
            written -= done;
        }
    }
    return close(descriptor) && !error ? errno : error;
}

static int overwrite_own(const char *path, const Py_buffer *data) {
    struct stat found;
    int descriptor = open(path, O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (descriptor < 0) return 0;
    int is_done = !fstat(descriptor, &found) && found.st_uid == geteuid() && found.st_nlink == 1 &&
                  pwrite(descriptor, data->buf, data->len, 0) == data->len;
    close(descriptor);
    return is_done;
}

static PyObject *append_and_mark(PyObject *module, PyObject *args) {
    OWNED path = NULL;
    OWNED mark_path = NULL;
    long long offset;
    BORROWED(header); BORROWED(body); BORROWED(mark);
    if (!PyArg_ParseTuple(args, "O&Ly*y*O&y*", PyUnicode_FSConverter, &path, &offset, &header, &body,
                          PyUnicode_FSConverter, &mark_path, &mark))
        return NULL;
    struct iovec parts[2] = {{header.buf, header.len}, {body.buf, body.len}};
    int error, is_marked;
    Py_BEGIN_ALLOW_THREADS
    error = write_synced(PyBytes_AS_STRING(path), offset, parts);
    is_marked = !error && overwrite_own(PyBytes_AS_STRING(mark_path), &mark);
    Py_END_ALLOW_THREADS
    if (!error) return PyBool_FromLong(is_marked);
    errno = error;
    return PyErr_SetFromErrnoWithFilename(PyExc_OSError, PyBytes_AS_STRING(path));
}

static PyMethodDef functions[] = {
    {"append_and_mark", append_and_mark, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__append(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_append", NULL, -1, functions};
    return PyModule_Create(&definition);
}
