/* A synthetic worker's running tasks, and their rows in the record. _desk.pyi describes the methods. */

#include "../wire/worker.h"
#include <math.h>
#include <structmember.h>

#define FAILED 1 /* these two, and Record, are records.py's */
#define WRONG_INPUT 4
#define FLOAT_KIND 1

typedef struct {
    uint32_t job, origin, seat, worker;
    float arrived, finished, sent, answered;
    uint32_t outcome, flags;
} Record;

typedef struct {
    double finishes, due;
    PyObject *task, *answer;
    uint32_t row, seat;
} Entry;

typedef struct {
    PyObject_HEAD
    Entry *entries; /* the first to finish is last */
    Py_ssize_t count, room;
    PyObject *rows, *questions, *ask, *fates, *fail;
    double epoch;
    uint32_t worker;
} Desk;

/* Where a Task or an Offer keeps a field. Looking each up by name was a twentieth of the fleet's CPU. */
static Py_ssize_t TICKET, OFFER, STARTS, ROW, NOTE, OUTCOME, INPUT, JOB, START_MS, REMAINING_MS, HOLD_MS, LULL_MS;
static PyObject *TASK_TYPE, *OFFER_TYPE;
#define FIELD(object, place) (*(PyObject **)((char *)(object) + (place)))
#define IS(object, type) Py_IS_TYPE(object, (PyTypeObject *)(type))

static Record *row_at(Desk *desk, size_t index) {
    if (index < PyByteArray_GET_SIZE(desk->rows) / sizeof(Record)) return (Record *)PyByteArray_AS_STRING(desk->rows) + index;
    return (Record *)PyErr_Format(PyExc_IndexError, "a task's note is not a row of the record");
}

/* Returns its row, or -1 with an exception. */
static Py_ssize_t add_record(Desk *desk, uint32_t job, const char *ticket, double starts, uint32_t flags) {
    Py_ssize_t size = PyByteArray_GET_SIZE(desk->rows);
    if (PyByteArray_Resize(desk->rows, size + sizeof(Record))) return -1;
    *row_at(desk, size / sizeof(Record)) = (Record){
        job, ((Ticket *)ticket)->origin, ((Ticket *)ticket)->seat, desk->worker, starts - desk->epoch, NAN, NAN, NAN, 0, flags};
    return size / sizeof(Record);
}

static int is_whole(PyObject *task) {
    return IS(task, TASK_TYPE) && IS(FIELD(task, OFFER), OFFER_TYPE) && PyFloat_Check(FIELD(task, STARTS)) &&
           PyBytes_Check(FIELD(task, TICKET)) && PyBytes_GET_SIZE(FIELD(task, TICKET)) == sizeof(Ticket);
}

static PyObject *question_of(Desk *desk, PyObject *offer, const char *ticket) {
    OWNED key = PyBytes_FromStringAndSize(ticket, 8);
    PyObject *known = key ? PyDict_GetItemWithError(desk->questions, key) : NULL;
    if (PyErr_Occurred()) return NULL;
    OWNED question = known ? Py_NewRef(known) : PyObject_CallFunction(desk->ask, "OO", FIELD(offer, JOB), key);
    if (!question) return NULL;
    REQUIRE(PyTuple_Check(question) && PyTuple_GET_SIZE(question) == 3);
    return Py_NewRef(question);
}

/* 1 if the input is right. It is then replaced, so that the tasks of a large input share one copy. */
static int check_input(PyObject *offer, PyObject *wanted) {
    PyObject **input = &FIELD(offer, INPUT);
    int right = PyObject_RichCompareBool(*input, wanted, Py_EQ);
    if (right == 1) Py_SETREF(*input, Py_NewRef(wanted));
    return right;
}

/* workload.py's `number(draw(salt, seat))`. The audit holds every result to that definition. */
static double plain_number(uint32_t salt, uint32_t seat) { return (salt + seat) * 0x9E3779B1 / 429496729.7; }

static PyObject *number_for(PyObject *salt, uint32_t seat) {
    double number = plain_number(PyLong_AsUnsignedLongMask(salt), seat);
    OWNED kind = PyLong_FromLong(FLOAT_KIND);
    OWNED word = PyBytes_FromStringAndSize((char *)&number, sizeof number);
    return word ? PyTuple_Pack(3, kind, word, Py_None) : NULL;
}

static PyObject *answer_for(PyObject *answer, uint32_t seat) {
    if (PyLong_Check(answer)) return number_for(answer, seat);
    OWNED number = PyLong_FromLong(seat);
    return number ? PyObject_CallOneArg(answer, number) : NULL;
}

static void insert(Desk *desk, Entry entry) {
    if (desk->count == desk->room) {
        desk->room = 2 * desk->room + 30;
        if (!PyMem_Resize(desk->entries, Entry, desk->room)) Py_FatalError("out of memory");
    }
    Py_ssize_t at = desk->count++;
    for (; at && desk->entries[at - 1].finishes < entry.finishes; at--) desk->entries[at] = desk->entries[at - 1];
    desk->entries[at] = entry;
}

static double call_for_time(PyObject *function, PyObject *task, double moment) {
    OWNED argument = PyFloat_FromDouble(moment);
    OWNED result = argument ? PyObject_Vectorcall(function, (PyObject *[]){task, argument}, 2, NULL) : NULL;
    return result ? PyFloat_AsDouble(result) : -1;
}

/* Returns a borrowed None, or NULL. */
static PyObject *start_one(Desk *desk, PyObject *task, double factor, PyObject *held_until) {
    REQUIRE(is_whole(task));
    PyObject *ticket = FIELD(task, TICKET), *starts = FIELD(task, STARTS);
    OWNED question = question_of(desk, FIELD(task, OFFER), PyBytes_AS_STRING(ticket));
    if (!question) return NULL;
    OWNED fate = PyIter_Next(desk->fates);
    REQUIRE(fate && PyFloat_Check(fate));
    int right = check_input(FIELD(task, OFFER), PyTuple_GET_ITEM(question, 1)), fails = signbit(PyFloat_AS_DOUBLE(fate));
    if (right < 0) return NULL;

    uint32_t job = PyLong_AsLong(PyTuple_GET_ITEM(question, 0)), flags = (fails ? FAILED : 0) | (right ? 0 : WRONG_INPUT);
    Py_ssize_t row = add_record(desk, job, PyBytes_AS_STRING(ticket), PyFloat_AS_DOUBLE(starts), flags);
    OWNED note = row < 0 ? NULL : PyLong_FromSsize_t(row);
    if (!note) return NULL;
    Py_SETREF(FIELD(task, NOTE), Py_NewRef(note));

    double finishes = PyFloat_AS_DOUBLE(starts) + fabs(PyFloat_AS_DOUBLE(fate)) * factor;
    double due = call_for_time(held_until, task, finishes);
    if (PyErr_Occurred()) return NULL;
    PyObject *answer = fails ? desk->fail : PyTuple_GET_ITEM(question, 2);
    insert(desk, (Entry){finishes, due, Py_NewRef(task), Py_NewRef(answer), row, row_at(desk, row)->seat});
    return Py_None;
}

static PyObject *start(Desk *desk, PyObject *args) {
    PyObject *tasks, *held_until;
    double factor;
    if (!PyArg_ParseTuple(args, "O!dO", &PyList_Type, &tasks, &factor, &held_until)) return NULL;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(tasks); at++)
        if (!start_one(desk, PyList_GET_ITEM(tasks, at), factor, held_until)) return NULL;
    Py_RETURN_NONE;
}

static PyObject *put_off(Desk *desk, PyObject *args) {
    PyObject *held_until;
    double delay;
    if (!PyArg_ParseTuple(args, "dO", &delay, &held_until)) return NULL;
    for (Py_ssize_t at = 0; at < desk->count; at++) {
        Entry *entry = &desk->entries[at];
        entry->due = call_for_time(held_until, entry->task, entry->finishes += delay);
        if (PyErr_Occurred()) return NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *catch_up(Desk *desk, PyObject *const *args, Py_ssize_t count) {
    REQUIRE(count == 2 && PyFloat_Check(args[0]));
    while (desk->count && desk->entries[desk->count - 1].finishes <= PyFloat_AS_DOUBLE(args[0])) {
        Entry entry = desk->entries[--desk->count];
        OWNED task = entry.task;
        OWNED answer = entry.answer;
        if (PyObject_IsTrue(FIELD(task, OUTCOME))) continue;
        Record *row = row_at(desk, entry.row);
        if (!row) return NULL;
        row->finished = entry.finishes - desk->epoch;
        OWNED result = answer_for(answer, entry.seat);
        OWNED finishes = result ? PyFloat_FromDouble(entry.finishes) : NULL;
        OWNED done = finishes ? PyObject_Vectorcall(args[1], (PyObject *[]){task, result, finishes}, 3, NULL) : NULL;
        if (!done) return NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *next_due(Desk *desk, PyObject *const *args, Py_ssize_t count) {
    REQUIRE(count == 2 && PyFloat_Check(args[0]));
    double due = PyFloat_AS_DOUBLE(args[0]);
    for (Py_ssize_t at = desk->count - 1; at >= 0 && desk->entries[at].finishes < due; at--)
        due = fmin(due, args[1] == Py_True ? desk->entries[at].finishes : desk->entries[at].due);
    return PyFloat_FromDouble(due);
}

static PyObject *stamp(Desk *desk, PyObject *const *args, Py_ssize_t count, int answered) {
    REQUIRE(count == 2 && PyList_Check(args[0]) && PyFloat_Check(args[1]));
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(args[0]); at++) {
        PyObject *task = PyList_GET_ITEM(args[0], at);
        REQUIRE(IS(task, TASK_TYPE));
        Record *row = row_at(desk, PyLong_AsSize_t(FIELD(task, NOTE)));
        if (!row) return NULL;
        *(answered ? &row->answered : &row->sent) = PyFloat_AS_DOUBLE(args[1]) - desk->epoch;
        if (answered) row->outcome = PyLong_AsUnsignedLongMask(FIELD(task, OUTCOME));
    }
    Py_RETURN_NONE;
}

static PyObject *sent(Desk *desk, PyObject *const *args, Py_ssize_t count) { return stamp(desk, args, count, 0); }
static PyObject *answered(Desk *desk, PyObject *const *args, Py_ssize_t count) { return stamp(desk, args, count, 1); }

static PyObject *new_desk(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Desk given;
    if (!PyArg_ParseTuple(args, "IYdO!OOO", &given.worker, &given.rows, &given.epoch, &PyDict_Type, &given.questions,
                          &given.ask, &given.fates, &given.fail))
        return NULL;
    REQUIRE(PyIter_Check(given.fates));
    Desk *desk = (Desk *)type->tp_alloc(type, 0);
    if (desk)
        *desk = (Desk){desk->ob_base, NULL, 0, 0, Py_NewRef(given.rows), Py_NewRef(given.questions), Py_NewRef(given.ask),
                       Py_NewRef(given.fates), Py_NewRef(given.fail), given.epoch, given.worker};
    return (PyObject *)desk;
}

static void free_desk(Desk *desk) {
    for (Py_ssize_t at = 0; at < desk->count; at++) {
        Py_DECREF(desk->entries[at].task);
        Py_DECREF(desk->entries[at].answer);
    }
    PyMem_Free(desk->entries);
    PyObject *held[] = {desk->rows, desk->questions, desk->ask, desk->fates, desk->fail};
    for (size_t at = 0; at < Py_ARRAY_LENGTH(held); at++) Py_DECREF(held[at]);
    Py_TYPE(desk)->tp_free(desk);
}

static PyMethodDef methods[] = {
    {"start", (PyCFunction)start, METH_VARARGS, NULL},
    {"put_off", (PyCFunction)put_off, METH_VARARGS, NULL},
    {"catch_up", (PyCFunction)catch_up, METH_FASTCALL, NULL},
    {"next_due", (PyCFunction)next_due, METH_FASTCALL, NULL},
    {"sent", (PyCFunction)sent, METH_FASTCALL, NULL},
    {"answered", (PyCFunction)answered, METH_FASTCALL, NULL},
    {NULL},
};

static PyTypeObject DeskType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tallyhouse.drill._desk.Desk", .tp_basicsize = sizeof(Desk),
    .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = new_desk, .tp_dealloc = (destructor)free_desk, .tp_methods = methods,
};

#include "prefetch.h"
#include "steady.h"

static PyMethodDef functions[] = {{"prefetch", prefetch, METH_VARARGS, NULL}, {NULL}};

static PyObject *imported(const char *from, const char *name) {
    OWNED module = PyImport_ImportModule(from);
    return module ? PyObject_GetAttrString(module, name) : NULL;
}

PyMODINIT_FUNC PyInit__desk(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_desk", NULL, -1, functions};
    if (!(TASK_TYPE = imported("tallyhouse.worker.task", "Task"))) return NULL;
    if (!(OFFER_TYPE = imported("tallyhouse.wire.worker", "Offer"))) return NULL;
    Py_ssize_t *places[] = {&TICKET, &OFFER, &STARTS, &ROW, &NOTE, &OUTCOME, &INPUT, &JOB, &START_MS, &REMAINING_MS, &HOLD_MS, &LULL_MS};
    const char *names[] = {"ticket", "offer", "starts", "row", "note", "outcome", "input", "job", "start_ms", "remaining_ms", "hold_ms", "lull_ms"};
    PyObject *owner = TASK_TYPE;
    for (size_t at = 0; at < Py_ARRAY_LENGTH(names); at++) {
        if (places[at] == &INPUT) owner = OFFER_TYPE;
        OWNED field = PyObject_GetAttrString(owner, names[at]);
        if (!field) return NULL;
        REQUIRE(Py_IS_TYPE(field, &PyMemberDescr_Type));
        *places[at] = ((PyMemberDescrObject *)field)->d_member->offset;
    }
    OWNED module = PyModule_Create(&definition);
    return !module || PyModule_AddType(module, &DeskType) || PyModule_AddType(module, &SteadyType) ? NULL : Py_NewRef(module);
}
