/* The loops behind seats.py. A round's chart is a bytearray: its Terms, then a column of each of
 * gateways, rivals, states, whether the seat has been offered, and zones. Rivals are other gateways
 * that owe the seat, the latest first, because it was offered again or its worker is moving. */

#include "../replicated/runs.h"
#include <math.h>

enum { UNOFFERED, SILENT, OWED, FRESH, FAILED, STATES = FAILED + LAST_FAILURE - FIRST_CODE + 1 };
#define ZONES 256
#define BLOCK 64
#define RIVALS 3 /* with the gateway, enough for two workers that are both moving */

typedef struct {
    double rests_until, floor, share, spare;
} Terms;

typedef struct {
    const Terms *terms;
    size_t seats; /* 0 if there is no such chart */
    uint32_t *gateway, (*rivals)[RIVALS];
    uint8_t *state, *offered, *zone;
} Chart;

static Chart chart_of(PyObject *data) {
    if (!data || !PyByteArray_Check(data) || (size_t)PyByteArray_GET_SIZE(data) < sizeof(Terms))
        return (Chart){0};
    size_t seats = (PyByteArray_GET_SIZE(data) - sizeof(Terms)) / ((1 + RIVALS) * sizeof(uint32_t) + 3);
    Terms *terms = (Terms *)PyByteArray_AS_STRING(data);
    uint32_t *gateway = (uint32_t *)(terms + 1);
    uint8_t *state = (uint8_t *)(gateway + (1 + RIVALS) * seats);
    return (Chart){terms, seats, gateway, (void *)(gateway + seats), state, state + seats, state + 2 * seats};
}

static PyObject *done(void) { return PyErr_Occurred() ? NULL : Py_NewRef(Py_None); }

static PyObject *give(PyObject *module, PyObject *args) {
    PyObject *data;
    Py_buffer seats;
    unsigned gateway;
    if (!PyArg_ParseTuple(args, "Yy*I", &data, &seats, &gateway))
        return NULL;
    Chart chart = chart_of(data);
    for (const int64_t *seat = seats.buf, *end = seat + seats.len / sizeof *seat; seat < end; seat++)
        if ((uint64_t)*seat < chart.seats)
            chart.state[*seat] = OWED, chart.gateway[*seat] = gateway, chart.rivals[*seat][0] = 0;
    PyBuffer_Release(&seats);
    return done();
}

/* A list of rivals ends at its first 0. */
static void drop_rival(uint32_t *rivals, uint32_t gateway) {
    for (int k = 0; k < RIVALS && rivals[k]; k++)
        if (rivals[k] == gateway) {
            memmove(rivals + k, rivals + k + 1, (RIVALS - 1 - k) * sizeof *rivals);
            rivals[RIVALS - 1] = 0;
        }
}

static void take_over(Chart chart, size_t seat, uint32_t gateway) {
    uint32_t *rivals = chart.rivals[seat];
    drop_rival(rivals, gateway);
    memmove(rivals + 1, rivals, (RIVALS - 1) * sizeof *rivals);
    rivals[0] = chart.state[seat] == OWED ? chart.gateway[seat] : 0;
    chart.gateway[seat] = gateway;
}

static void let_go(Chart chart, size_t seat, uint32_t gateway) {
    uint32_t *rivals = chart.rivals[seat];
    if (chart.gateway[seat] != gateway)
        drop_rival(rivals, gateway);
    else if (rivals[0])
        drop_rival(rivals, chart.gateway[seat] = rivals[0]);
    else if (chart.state[seat] == OWED)
        chart.state[seat] = chart.offered[seat] ? SILENT : UNOFFERED;
}

static PyObject *release(PyObject *module, PyObject *args) {
    PyObject *data;
    unsigned gateway;
    if (!PyArg_ParseTuple(args, "YI", &data, &gateway))
        return NULL;
    Chart chart = chart_of(data);
    for (size_t seat = 0; seat < chart.seats; seat++)
        let_go(chart, seat, gateway);
    return done();
}

static PyObject *claim(PyObject *module, PyObject *args) {
    PyObject *charts;
    const Claim *claims;
    const uint8_t *zones;
    Py_ssize_t size, zone_count;
    unsigned gateway;
    if (!PyArg_ParseTuple(args, "O!Iy#y#", &PyDict_Type, &charts, &gateway, &claims, &size, &zones, &zone_count))
        return NULL;
    PyObject *keys = PyList_New(0);
    Chart chart = {0};
    uint64_t listed = 0;
    for (const Claim *one = claims; keys && one < claims + size / sizeof(Claim); one++) {
        if (one == claims || one->key != one[-1].key)
            chart = chart_of(lookup(charts, one->key, &PyByteArray_Type));
        size_t seat = one->seat;
        if (seat >= chart.seats)
            continue;
        if (one->state != CLAIM_VACANT && one->state != CLAIM_QUEUED && !chart.offered[seat]) {
            chart.offered[seat] = true;
            if (listed != one->key)
                append_new(keys, PyLong_FromUnsignedLongLong(listed = one->key));
        }
        if (chart.state[seat] == UNOFFERED && chart.offered[seat])
            chart.state[seat] = SILENT;
        if (one->state == CLAIM_LEFT)
            continue;
        bool owed = one->state == CLAIM_OWED || one->state == CLAIM_QUEUED;
        if (chart.gateway[seat] != gateway && (owed || !chart.gateway[seat]))
            take_over(chart, seat, gateway);
        if (chart.gateway[seat] == gateway)
            chart.zone[seat] = one->zone < zone_count ? zones[one->zone] : 0;
        if (!owed)
            let_go(chart, seat, gateway);
        else if (chart.state[seat] < FRESH)
            chart.state[seat] = OWED;
    }
    if (PyErr_Occurred())
        Py_CLEAR(keys);
    return keys;
}

static PyObject *settle(PyObject *module, PyObject *args) {
    PyObject *charts;
    BORROWED(runs);
    if (!PyArg_ParseTuple(args, "O!y*", &PyDict_Type, &charts, &runs))
        return NULL;
    for (const Run *run = NULL; (run = next_run(&runs, run));) {
        Chart chart = chart_of(lookup(charts, run->origin, &PyByteArray_Type));
        for (const Row *row = rows_of(run); chart.seats && row < rows_of(run) + run->count; row++) {
            if (row->seat >= chart.seats)
                continue;
            uint8_t *state = chart.state + row->seat;
            if (run->outcome <= LAST_FAILURE && *state != FRESH)
                *state = is_receipt(run->outcome) ? FRESH : FAILED + run->outcome - FIRST_CODE;
            else if (run->outcome == SECOND_SEAT && *state == OWED)
                *state = UNOFFERED, chart.offered[row->seat] = false;
        }
    }
    return done();
}

/* Adding up blocks of a fixed size, in bytes, lets the compiler take many seats at a time. */
static size_t count_state(Chart chart, uint8_t state) {
    size_t total = 0, start = 0;
    for (; start + BLOCK <= chart.seats; start += BLOCK) {
        uint8_t some = 0;
        for (int k = 0; k < BLOCK; k++)
            some += chart.state[start + k] == state;
        total += some;
    }
    while (start < chart.seats)
        total += chart.state[start++] == state;
    return total;
}

static PyObject *count(PyObject *module, PyObject *args) {
    PyObject *data;
    uint8_t state;
    return PyArg_ParseTuple(args, "Yb", &data, &state) ? PyLong_FromSize_t(count_state(chart_of(data), state)) : NULL;
}

static bool is_pressing(Chart chart, double clock) {
    if (clock >= chart.terms->rests_until || memchr(chart.state, UNOFFERED, chart.seats))
        return true;
    size_t fresh = count_state(chart, FRESH), base = fresh + count_state(chart, OWED);
    if (fresh < chart.terms->floor)
        return chart.seats - base > chart.terms->spare;
    return fresh + 1e-6 >= chart.terms->share * base; /* the exact rule is left to sealing.py */
}

static PyObject *pressing(PyObject *module, PyObject *args) {
    PyObject *charts, *key, *data;
    double clock, next_at = INFINITY;
    if (!PyArg_ParseTuple(args, "O!d", &PyDict_Type, &charts, &clock))
        return NULL;
    PyObject *keys = PyList_New(0);
    for (Py_ssize_t at = 0; keys && PyDict_Next(charts, &at, &key, &data);) {
        Chart chart = chart_of(data);
        if (chart.seats && !is_pressing(chart, clock))
            next_at = fmin(next_at, chart.terms->rests_until);
        else if (PyList_Append(keys, key) < 0)
            Py_CLEAR(keys);
    }
    return Py_BuildValue("(Nd)", keys, next_at);
}

static PyObject *tally(PyObject *module, PyObject *args) {
    PyObject *data;
    if (!PyArg_ParseTuple(args, "Y", &data))
        return NULL;
    Chart chart = chart_of(data);
    unsigned table[ZONES][FAILED + 1] = {0}, failures[STATES] = {0};
    for (size_t seat = 0; seat < chart.seats; seat++) {
        uint8_t state = Py_MIN(chart.state[seat], STATES - 1);
        table[chart.zone[seat]][Py_MIN(state, FAILED)]++;
        if (state >= FAILED)
            failures[state]++;
    }
    PyObject *zones = PyList_New(0), *codes = PyList_New(0);
    for (int zone = 0; zones && zone < ZONES; zone++) {
        const unsigned *n = table[zone];
        if (n[FRESH] || n[OWED] || n[SILENT] || n[FAILED] || n[UNOFFERED])
            append_new(zones, Py_BuildValue("(i[IIIII])", zone, n[FRESH], n[OWED], n[SILENT], n[FAILED], n[UNOFFERED]));
    }
    for (int state = FAILED; codes && state < STATES; state++)
        if (failures[state])
            append_new(codes, Py_BuildValue("(II)", FIRST_CODE + state - FAILED, failures[state]));
    PyObject *both = Py_BuildValue("(NN)", zones, codes);
    if (PyErr_Occurred())
        Py_CLEAR(both);
    return both;
}

static PyObject *seats_in(PyObject *module, PyObject *args) {
    PyObject *data;
    unsigned states;
    if (!PyArg_ParseTuple(args, "YI", &data, &states))
        return NULL;
    Chart chart = chart_of(data);
    PyObject *found = PyBytes_FromStringAndSize(NULL, chart.seats * sizeof(uint32_t));
    if (!found)
        return NULL;
    uint32_t *seats = (uint32_t *)PyBytes_AS_STRING(found), total = 0;
    for (size_t seat = 0; seat < chart.seats; seat++)
        if (chart.state[seat] < STATES && states >> chart.state[seat] & 1)
            seats[total++] = seat;
    _PyBytes_Resize(&found, total * sizeof(uint32_t));
    return found;
}

static PyMethodDef functions[] = {
    {"give", give, METH_VARARGS},
    {"release", release, METH_VARARGS},
    {"claim", claim, METH_VARARGS},
    {"settle", settle, METH_VARARGS},
    {"count", count, METH_VARARGS},
    {"pressing", pressing, METH_VARARGS},
    {"tally", tally, METH_VARARGS},
    {"seats_in", seats_in, METH_VARARGS},
    {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_seats", .m_methods = functions};

PyMODINIT_FUNC PyInit__seats(void) { return PyModule_Create(&definition); }
