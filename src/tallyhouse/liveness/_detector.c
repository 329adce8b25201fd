/* The detector's passes over every worker. _detector.pyi describes the functions. */

#include "../native.h"

static PyObject *hear(PyObject *module, PyObject *args) {
    BORROWED(heard); BORROWED(connections);
    double now, least_s, most_s;
    if (!PyArg_ParseTuple(args, "w*y*ddd", &heard, &connections, &now, &least_s, &most_s)) return NULL;
    BUFFER(gaps);
    for (size_t at = 0; at < COUNT(connections, size_t); at++) {
        size_t connection = AT(connections, size_t, at);
        REQUIRE(connection < COUNT(heard, double));
        double gap = now - AT(heard, double, connection);
        AT(heard, double, connection) = now;
        if (gap > least_s && gap < most_s) append(&gaps, &gap, sizeof gap);
    }
    return Py_BuildValue("y#", BYTES(gaps));
}

static PyObject *count(PyObject *module, PyObject *args) {
    BORROWED(heard); BORROWED(connected); BORROWED(live);
    double now, overdue_s, unconfirmed_s, cap_s;
    if (!PyArg_ParseTuple(args, "y*y*y*dddd", &heard, &connected, &live, &now, &overdue_s, &unconfirmed_s, &cap_s))
        return NULL;
    REQUIRE(live.len == connected.len && (size_t)live.len <= COUNT(heard, double));
    Py_ssize_t living = 0, unconfirmed = 0, lately = 0;
    for (Py_ssize_t at = 0; at < live.len; at++) {
        double silence = now - AT(heard, double, at);
        living += AT(live, uint8_t, at);
        if (silence <= overdue_s) continue;
        unconfirmed += AT(live, uint8_t, at) && silence < unconfirmed_s;
        lately += AT(connected, uint8_t, at) && silence < cap_s;
    }
    return Py_BuildValue("nnn", living, unconfirmed, lately);
}

static PyObject *judge(PyObject *module, PyObject *args) {
    BORROWED(heard); BORROWED(connected); BORROWED(live); BORROWED(alive);
    double now, overdue_s, patience_s;
    if (!PyArg_ParseTuple(args, "y*y*y*w*ddd", &heard, &connected, &live, &alive, &now, &overdue_s, &patience_s))
        return NULL;
    REQUIRE(live.len == connected.len && live.len == alive.len && (size_t)live.len <= COUNT(heard, double));
    for (Py_ssize_t at = 0; at < live.len; at++) {
        double silence = now - AT(heard, double, at);
        AT(alive, uint8_t, at) =
            AT(connected, uint8_t, at) && (silence <= overdue_s || (AT(live, uint8_t, at) && silence <= patience_s));
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"hear", hear, METH_VARARGS, NULL},
    {"count", count, METH_VARARGS, NULL},
    {"judge", judge, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__detector(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_detector", NULL, -1, functions};
    return PyModule_Create(&definition);
}
