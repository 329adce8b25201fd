/* The passes over the workers of a round's unacknowledged tasks. _unacknowledged.pyi describes the functions. */

#include "../../../wire/seat_sets.h"

#include <math.h>

typedef struct PACKED { int64_t seat; uint64_t worker; } Holder;
typedef struct { uint64_t worker; double missed_at; int64_t silent_at; } Recipient; /* a session, or NOWHERE */

#define NOWHERE -1

static PyObject *name(PyObject *module, PyObject *args) {
    PyObject *column;
    BORROWED(named); BORROWED(unsure); BORROWED(holders); BORROWED(unheard);
    long long session;
    double clock;
    Recipient *recipients;
    if (!PyArg_ParseTuple(args, "Yy*y*y*y*Ld", &column, &named, &unsure, &holders, &unheard, &session, &clock) ||
        !(recipients = cells_for(column, &unsure, sizeof *recipients)))
        return NULL;
    SEATS(twice);
    uint8_t is_new[MOST_SEATS / 8];
    Py_buffer new = {.buf = memset(is_new, 0, unsure.len), .len = unsure.len};
    for (size_t row = 0; row < COUNT(holders, Holder); row++) {
        Holder holder = AT(holders, Holder, row);
        if (!has_seat(&unsure, holder.seat)) continue;
        if (!has_seat(&named, holder.seat) && !has_seat(&new, holder.seat)) {
            recipients[holder.seat] = (Recipient){holder.worker, clock, has_seat(&unheard, holder.seat) ? session : NOWHERE};
            is_new[holder.seat / 8] |= 1 << holder.seat % 8;
        } else if (recipients[holder.seat].worker != holder.worker)
            add_seat(&twice, holder.seat);
    }
    return Py_BuildValue("y#N", is_new, new.len, packed(twice));
}

static PyObject *find_lost(PyObject *module, PyObject *args) {
    PyObject *returns;
    BORROWED(recipients); BORROWED(named); BORROWED(moved);
    double began, slack;
    if (!PyArg_ParseTuple(args, "y*y*y*O!dd", &recipients, &named, &moved, &PyDict_Type, &returns, &began, &slack)) return NULL;
    REQUIRE(8 * (size_t)named.len <= Py_MIN(COUNT(recipients, Recipient), MOST_SEATS));
    SEATS(maybe); SEATS(surely); SEATS(stayed);
    FOR_EACH(seat, named) {
        Recipient recipient = AT(recipients, Recipient, seat);
        OWNED worker = PyLong_FromUnsignedLongLong(recipient.worker);
        PyObject *found = worker ? PyDict_GetItemWithError(returns, worker) : NULL;
        double came = -INFINITY, reported, told_after, elsewhere;
        long long session;
        if (PyErr_Occurred() || (found && !PyArg_ParseTuple(found, "ddLdd", &came, &reported, &session, &told_after, &elsewhere)))
            return NULL;
        if (came > began || has_seat(&moved, seat)) add_seat(&maybe, seat);
        if (came <= began) continue;
        if (session == recipient.silent_at && told_after < recipient.missed_at) {
            if (elsewhere <= began) add_seat(&stayed, seat);
        } else if (reported > recipient.missed_at - slack)
            add_seat(&surely, seat);
    }
    return Py_BuildValue("NNN", packed(maybe), packed(surely), packed(stayed));
}

static PyMethodDef functions[] = {{"name", name, METH_VARARGS}, {"find_lost", find_lost, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_unacknowledged", .m_methods = functions};

PyMODINIT_FUNC PyInit__unacknowledged(void) { return PyModule_Create(&definition); }
