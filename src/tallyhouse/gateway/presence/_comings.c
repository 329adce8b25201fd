/* What is done for each worker that joins or leaves. _comings.pyi describes the functions. */

#include "../../aggregates/msgpack.h"
#include "../table.h"

#include <math.h>

enum { NAME, IDENTITY, ZONE, BUSY, HELD, OWN_FIELDS }; /* of a Hello, in which the workers of a crowd differ */
static const char *const OWN_NAMES[] = {"name", "identity", "zone", "busy", "held"};
static PyObject *OWN_KEYS[OWN_FIELDS];

static int field_named(Token key) {
    int field = 0;
    while (field < OWN_FIELDS && (key.word != strlen(OWN_NAMES[field]) || memcmp(key.data, OWN_NAMES[field], key.word))) field++;
    return field;
}

/* Finds the own fields' values, and writes all the other bytes. Returns false if the hello is not of the usual form. */
static bool take_apart(Reader reader, Token *own, bool *is_given, Buffer *common) {
    const uint8_t *from = reader.at;
    Token map, key;
    if (!read_typed(&reader, MAP, &map)) return false;
    for (common->size = 0; map.word--;) {
        if (!read_typed(&reader, STRING, &key)) return false;
        int field = field_named(key);
        if (field == OWN_FIELDS) {
            if (!skip_value(&reader)) return false;
            continue;
        }
        append(common, from, reader.at - from);
        if (is_given[field] || !read_token(&reader, &own[field])) return false;
        bool is_none = field == HELD && own[field].type == CONSTANT && own[field].word == 0xC0;
        if (!is_none && own[field].type != (field >= BUSY ? UNSIGNED : field == IDENTITY ? BINARY : STRING)) return false;
        from = reader.at, is_given[field] = true;
    }
    append(common, from, reader.end - from);
    return true;
}

static PyObject *value_of(Token token) {
    if (token.type == STRING) return PyUnicode_DecodeUTF8((const char *)token.data, token.word, NULL);
    if (token.type == BINARY) return PyBytes_FromStringAndSize((const char *)token.data, token.word);
    return token.type == UNSIGNED ? PyLong_FromUnsignedLongLong(token.word) : Py_NewRef(Py_None);
}

/* Text that is as in the column's last row shares its object, which is hashed only once. */
static PyObject *next_in(PyObject *column, Token token) {
    PyObject *last = PyList_GET_ITEM(column, PyList_GET_SIZE(column) - 1);
    bool is_same = token.type == STRING && PyUnicode_Check(last) && PyUnicode_IS_ASCII(last) &&
                   (uint64_t)PyUnicode_GET_LENGTH(last) == token.word && !memcmp(PyUnicode_DATA(last), token.data, token.word);
    return is_same ? Py_NewRef(last) : value_of(token);
}

static PyObject *decode_hellos(PyObject *module, PyObject *args) {
    PyObject *payloads, *decode, *model = NULL;
    if (!PyArg_ParseTuple(args, "O!O", &PyTuple_Type, &payloads, &decode)) return NULL;
    OWNED lists = Py_BuildValue("[][][][][][][]");
    if (!lists) return NULL;
    PyObject **columns = &PyTuple_GET_ITEM(lists, 2), *decoded = PyTuple_GET_ITEM(lists, 0), *hellos = PyTuple_GET_ITEM(lists, 1);
    BUFFER(common); BUFFER(models);
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(payloads); at++) {
        PyObject *payload = PyTuple_GET_ITEM(payloads, at);
        REQUIRE(PyBytes_Check(payload));
        const uint8_t *start = (const uint8_t *)PyBytes_AS_STRING(payload);
        Token own[OWN_FIELDS];
        bool is_given[OWN_FIELDS] = {0}, is_usual = take_apart((Reader){start, start + PyBytes_GET_SIZE(payload)}, own, is_given, &common);
        bool is_alike = is_usual && model && common.size == models.size && !memcmp(common.data, models.data, common.size);
        OWNED hello = is_alike ? Py_NewRef(model) : PyObject_CallOneArg(decode, payload);
        if (!hello || PyList_Append(hellos, hello) || (!is_alike && PyList_Append(decoded, hello))) return NULL;
        for (int field = 0; field < OWN_FIELDS; field++) {
            PyObject *value = is_alike && is_given[field] ? next_in(columns[field], own[field]) : PyObject_GetAttr(hello, OWN_KEYS[field]);
            if (add_to_list(columns[field], value)) return NULL;
        }
        if (is_usual && !is_alike) model = hello, models.size = 0, append(&models, common.data, common.size);
    }
    return Py_NewRef(lists);
}

static PyObject *close_leases(PyObject *module, PyObject *args) {
    Table *table;
    BORROWED(connections);
    double silent_before, since;
    if (!PyArg_ParseTuple(args, "O&y*dd", to_table, &table, &connections, &silent_before, &since)) return NULL;
    OWNED groups = PyDict_New();
    PyObject *group = NULL;
    struct { int64_t is_silent, is_draining, pool; double since; } last, next;
    for (size_t place = 0; groups && place < COUNT(connections, int64_t); place++) {
        uint16_t at = AT(connections, int64_t, place), on_their_way = table->given[at] - table->received[at];
        next.is_silent = !table->live[at] && !table->unsure[at] && table->heard[at] < silent_before;
        next.is_draining = table->leaving[at] && !table->moving[at];
        next.pool = table->pool[at], next.since = fmin(since, table->missed_since[at]);
        if (!group || memcmp(&last, &next, sizeof next)) {
            OWNED key = Py_BuildValue("NdNL", PyBool_FromLong(next.is_silent), next.since, PyBool_FromLong(next.is_draining), (long long)next.pool);
            OWNED empty = PyList_New(0);
            group = key && empty ? PyDict_SetDefault(groups, key, empty) : NULL, last = next;
        }
        /* A hello alone is no sign of life: it may have waited for seconds, from a worker that has died since. */
        double earliest = table->ready[at] ? table->heard[at] - table->heard_within[at] : -INFINITY;
        if (!group || add_to_list(group, Py_BuildValue("LLKdd", (long long)table->lease[at], (long long)table->given[at] - on_their_way,
                                                       (unsigned long long)table->worker[at], earliest, table->heard[at])))
            return NULL;
        table->lease[at] = 0, table->missed_since[at] = INFINITY, table->is_behind[at] = false;
        table->is_stirred[at] = table->was_live[at];
    }
    return Py_XNewRef(groups);
}

static PyMethodDef functions[] = {
    {"decode_hellos", decode_hellos, METH_VARARGS, NULL},
    {"close_leases", close_leases, METH_VARARGS, NULL},
    {NULL},
};

PyMODINIT_FUNC PyInit__comings(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_comings", NULL, -1, functions};
    for (int field = 0; field < OWN_FIELDS; field++)
        if (!(OWN_KEYS[field] = PyUnicode_InternFromString(OWN_NAMES[field]))) return NULL;
    return PyModule_Create(&definition);
}
