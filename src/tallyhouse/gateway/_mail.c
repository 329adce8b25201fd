/* Builds the frames for workers. _mail.pyi describes the functions. */

#include "../model/outcome.h"
#include "../wire/boxes.h"
#include "../wire/mesh.h"
#include "offers.h"
#include "routes.h"
#include "tickets.h"

typedef struct PACKED { uint16_t link; Answer answer; } Routed;

/* Each link's bytearray grows only once. Returns -1 with an exception. */
static int file_answers(PyObject *answers, const Routed *routed, size_t count) {
    size_t links = PyList_GET_SIZE(answers);
    BUFFER(places);
    struct { size_t count; Answer *next; } *by_link;
    by_link = memset(reserve(&places, links * sizeof *by_link), 0, links * sizeof *by_link);
    for (size_t at = 0; at < count; at++) by_link[routed[at].link].count++;
    for (size_t at = 0; at < count; at++) {
        size_t link = routed[at].link;
        if (!by_link[link].next) by_link[link].next = (Answer *)extend(answers, link, by_link[link].count * sizeof(Answer));
        if (!by_link[link].next) return -1;
        *by_link[link].next++ = routed[at].answer;
    }
    return 0;
}

static PyObject *post(PyObject *module, PyObject *args) {
    BORROWED(results); BORROWED(outcomes); BORROWED(workers); BORROWED(watched); BORROWED(unanswered);
    BORROWED(boxes); BORROWED(filled); BORROWED(routes);
    PyObject *answers;
    if (!PyArg_ParseTuple(args, "y*y*y*y*w*w*w*y*O!", &results, &outcomes, &workers, &watched, &unanswered, &boxes,
                          &filled, &routes, &PyList_Type, &answers))
        return NULL;
    size_t connections = filled.len;
    REQUIRE(COUNT(workers, uint64_t) == connections && COUNT(boxes, Box) == connections);
    REQUIRE(COUNT(watched, int32_t) == connections && COUNT(unanswered, int32_t) == connections);
    REQUIRE(COUNT(outcomes, uint32_t) == COUNT(results, Result) && COUNT(routes, Route) == connections);
    BUFFER(table); BUFFER(data); BUFFER(relayed);
    OWNED good = PySet_New(NULL);
    if (!good) return NULL;
    Routed *first = (Routed *)reserve(&relayed, COUNT(results, Result) * sizeof(Routed)), *routed = first;
    for (size_t at = 0; at < COUNT(results, Result); at++) {
        Result result = AT(results, Result, at);
        uint32_t outcome = AT(outcomes, uint32_t, at);
        Py_ssize_t connection = result.connection;
        REQUIRE(result.connection < connections);
        if (AT(workers, uint64_t, connection) != result.worker) continue;
        if (AT(watched, int32_t, connection) && (outcome < FIRST_CODE || outcome > LAST_FAILURE) && outcome != CANCELLED) {
            OWNED pair = Py_BuildValue("nI", connection, (unsigned)(result.origin >> 32));
            if (!pair || PySet_Add(good, pair)) return NULL;
        }
        if (outcome >= WAIT) continue;
        AT(unanswered, int32_t, connection) -= outcome != CANCELLED;
        Outcome row = {result.origin >> 32, result.origin, result.seat, outcome};
        Route route = AT(routes, Route, connection);
        REQUIRE(route.link < PyList_GET_SIZE(answers));
        if (route.link) *routed++ = (Routed){route.link, {route.number, row}};
        else
            put_in_box(&table, &data, connection, &AT(boxes, Box, connection), &AT(filled, uint8_t, connection), row);
    }
    if (routed > first && file_answers(answers, first, routed - first)) return NULL;
    return Py_BuildValue("y#y#O", BYTES(table), BYTES(data), good);
}

static PyObject *collect(PyObject *module, PyObject *args) {
    BORROWED(wanted); BORROWED(boxes); BORROWED(filled);
    if (!PyArg_ParseTuple(args, "y*w*w*", &wanted, &boxes, &filled)) return NULL;
    REQUIRE(COUNT(boxes, Box) == COUNT(filled, uint8_t));
    BUFFER(table); BUFFER(data);
    for (size_t at = 0; at < COUNT(wanted, size_t); at++) {
        size_t connection = AT(wanted, size_t, at), start = data.size;
        REQUIRE(connection < COUNT(filled, uint8_t));
        empty_box(&data, &AT(boxes, Box, connection), &AT(filled, uint8_t, connection));
        if (data.size == start) add_header(&data, 0, BEAT, 0);
        add_span(&table, connection, start, data.size);
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyObject *tasks(PyObject *module, PyObject *args) {
    BORROWED(rows); BORROWED(seeds); BORROWED(boxes); BORROWED(filled);
    PyObject *list, *encrypt;
    if (!PyArg_ParseTuple(args, "y*O!Oy*w*w*", &rows, &PyList_Type, &list, &encrypt, &seeds, &boxes, &filled))
        return NULL;
    size_t connections = filled.len, count = COUNT(rows, Given);
    REQUIRE(COUNT(seeds, Block) == connections && COUNT(boxes, Box) == connections && PyList_GET_SIZE(list) <= MOST_OFFERS);
    BUFFER(table); BUFFER(data); BUFFER(blocks); BUFFER(made);
    Offer offers[MOST_OFFERS];
    if (read_offers(list, offers)) return NULL;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(list); at++) share_offer(&data, &offers[at].encoded);
    Given *given = rows.buf;
    Ticket *tickets = (Ticket *)reserve(&made, count * sizeof(Ticket));
    for (size_t at = 0; at < count; at++) {
        REQUIRE(given[at].connection < connections && given[at].offer < PyList_GET_SIZE(list));
        tickets[at] = unsigned_ticket(&offers[given[at].offer], given[at]);
        add_block(&blocks, tickets[at], AT(seeds, Block, given[at].connection));
    }
    OWNED sealed = encrypted(encrypt, &blocks);
    if (!sealed) return NULL;
    for (size_t first = 0, last = 0; first < count; first = last) { /* one worker's tasks */
        size_t connection = given[first].connection;
        const Encoded *chosen[MOST_OFFERS];
        for (; last < count && given[last].connection == connection && last - first < MOST_OFFERS; last++) {
            tickets[last].mac = mac_at(sealed, last, tickets[last]);
            chosen[last - first] = &offers[given[last].offer].encoded;
        }
        Box *box = &AT(boxes, Box, connection);
        add_tasks(&table, &data, connection, box, &AT(filled, uint8_t, connection), &tickets[first], chosen, last - first);
    }
    return Py_BuildValue("y#y#", BYTES(table), BYTES(data));
}

static PyMethodDef functions[] = {
    {"post", post, METH_VARARGS, NULL},
    {"collect", collect, METH_VARARGS, NULL},
    {"tasks", tasks, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__mail(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_mail", NULL, -1, functions};
    OWNED module = PyModule_Create(&definition);
    return module && !PyModule_AddIntConstant(module, "BOX_BYTES", sizeof(Box)) ? Py_NewRef(module) : NULL;
}
