/* The passes over a column that has a time for each seat. _seat_times.pyi describes the functions. */

#include "seat_sets.h"

#include <math.h>

static PyObject *put(PyObject *module, PyObject *args) {
    PyObject *column;
    BORROWED(known); BORROWED(seats);
    double time, *times;
    if (!PyArg_ParseTuple(args, "Yy*y*d", &column, &known, &seats, &time) || !(times = cells_for(column, &seats, sizeof time)))
        return NULL;
    FOR_EACH(seat, seats)
        if (!has_seat(&known, seat) || times[seat] < time) times[seat] = time;
    Py_RETURN_NONE;
}

static PyObject *put_each(PyObject *module, PyObject *args) {
    PyObject *column;
    BORROWED(known); BORROWED(seats); BORROWED(rows);
    double offset, soonest = INFINITY, *times;
    if (!PyArg_ParseTuple(args, "Yy*y*y*d", &column, &known, &seats, &rows, &offset) ||
        !(times = cells_for(column, &seats, sizeof offset)))
        return NULL;
    FOR_EACH(seat, seats)
        if (!has_seat(&known, seat)) times[seat] = -INFINITY;
    for (size_t row = 0; row < COUNT(rows, Dated); row++) {
        Dated dated = AT(rows, Dated, row);
        if (has_seat(&seats, dated.seat) && times[dated.seat] < dated.time + offset) times[dated.seat] = dated.time + offset;
    }
    FOR_EACH(seat, seats) soonest = Py_MIN(soonest, times[seat]);
    return PyFloat_FromDouble(soonest);
}

static PyObject *after(PyObject *module, PyObject *args) {
    BORROWED(times); BORROWED(known);
    double time, soonest = INFINITY;
    if (!PyArg_ParseTuple(args, "y*y*d", &times, &known, &time)) return NULL;
    REQUIRE(8 * (size_t)known.len <= Py_MIN(COUNT(times, double), MOST_SEATS));
    SEATS(later);
    FOR_EACH(seat, known)
        if (AT(times, double, seat) > time) add_seat(&later, seat), soonest = Py_MIN(soonest, AT(times, double, seat));
    return Py_BuildValue("Nd", packed(later), soonest);
}

static PyObject *latest(PyObject *module, PyObject *args) {
    BORROWED(times); BORROWED(known);
    double within, last = -INFINITY;
    if (!PyArg_ParseTuple(args, "y*y*d", &times, &known, &within)) return NULL;
    REQUIRE(8 * (size_t)known.len <= Py_MIN(COUNT(times, double), MOST_SEATS));
    SEATS(near);
    FOR_EACH(seat, known) last = Py_MAX(last, AT(times, double, seat));
    FOR_EACH(seat, known)
        if (!(AT(times, double, seat) < last - within)) add_seat(&near, seat);
    return Py_BuildValue("dN", last, packed(near));
}

static PyObject *rows_of(PyObject *module, PyObject *args) {
    BORROWED(times); BORROWED(known);
    if (!PyArg_ParseTuple(args, "y*y*", &times, &known)) return NULL;
    REQUIRE(8 * (size_t)known.len <= Py_MIN(COUNT(times, double), MOST_SEATS));
    BUFFER(rows);
    FOR_EACH(seat, known) append(&rows, &(Dated){seat, AT(times, double, seat)}, sizeof(Dated));
    return PyBytes_FromStringAndSize(BYTES(rows));
}

static PyObject *seats_of(PyObject *module, PyObject *args) {
    BORROWED(rows);
    if (!PyArg_ParseTuple(args, "y*", &rows)) return NULL;
    SEATS(seats);
    for (size_t row = 0; row < COUNT(rows, Dated); row++) add_seat(&seats, AT(rows, Dated, row).seat);
    return packed(seats);
}

static PyMethodDef functions[] = {
    {"put", put, METH_VARARGS},       {"put_each", put_each, METH_VARARGS}, {"after", after, METH_VARARGS},
    {"latest", latest, METH_VARARGS}, {"rows_of", rows_of, METH_VARARGS},   {"seats_of", seats_of, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_seat_times", .m_methods = functions};

PyMODINIT_FUNC PyInit__seat_times(void) { return PyModule_Create(&definition); }
