/* Runs the synthetic workers to which nothing unusual is happening. _desk.pyi describes the methods.
 *
 * worker/core.py is the definition, and tests/drill/test_steady.py requires the same bytes at the same times.
 * This knows only beats, hurries, outcomes, and tasks that end in a plain number. At anything else, a worker
 * **leaves**: its tasks become objects again, and its real core goes on from there.
 */

#include "../model/outcome.h"
#include "../wire/tray.h"
#include <sys/socket.h>

#define HURRY 21
#define MOST_TASKS 256
#define READ_BYTES (1 << 16)

typedef struct {
    Ticket ticket;
    uint8_t fails;
    uint32_t row, salt; /* the salt is known only while it runs */
    float hold_ms, lull_ms, remaining_ms;
    double starts, finishes, due, number;
    PyObject *offer;
} Plain;

typedef struct {
    PyObject *worker, *tray; /* the second is a view of its page, or None */
    Desk *desk;
    Plain *tasks; /* those that are sent, then those that have finished, then the running: first to finish first */
    int sent, finished, count, room;
    long long done, told, received, crowded, until_resend;
    double wake_at, give_up_at, hurried, factor, muted_until;
} Member;

typedef struct {
    PyObject_HEAD
    Member *members; /* by descriptor */
    double *armed;   /* likewise: the millisecond in which each must next be woken */
    int size, cursor, few_tasks;
    PyObject *decode, *lag_ms;
    double beat_s, silent_s, stall_s, early_s;
    long long frames_sent, frames_received;
} Steady;

static double plain_held_until(const Member *member, const Plain *task) {
    double took_ms = (task->finishes - task->starts) * 1000;
    if (took_ms < task->hold_ms) return task->starts + task->hold_ms / 1000.0;
    if (took_ms < task->remaining_ms && (took_ms < task->lull_ms || task->starts <= member->hurried)) return task->finishes;
    return INFINITY;
}

static int is_in_time(const Plain *task) { return (task->finishes - task->starts) * 1000 < task->remaining_ms; }
static int is_crowded(const Member *member) { return member->count - member->finished + member->done - member->told >= member->crowded; }
static void wake_by(Member *member, double moment) { member->wake_at = Py_MIN(member->wake_at, moment); }

static void finish_until(Steady *steady, Member *member, double now) {
    while (member->finished < member->count && member->tasks[member->finished].finishes <= now) {
        Plain *task = &member->tasks[member->finished++];
        member->done++;
        row_at(member->desk, task->row)->finished = task->finishes - member->desk->epoch;
        int is_idle = member->finished == member->count && member->count < steady->few_tasks;
        wake_by(member, is_crowded(member) || is_idle ? task->finishes : task->due);
    }
}

static void arm(Steady *steady, int fd, double now) {
    Member *member = &steady->members[fd];
    int is_eager = is_crowded(member) || member->count < steady->few_tasks;
    double due = member->wake_at;
    for (int at = member->finished; at < member->count && member->tasks[at].finishes < due; at++)
        due = Py_MIN(due, is_eager ? member->tasks[at].finishes : member->tasks[at].due);
    steady->armed[fd] = floor(Py_MAX(due, now) * 1000 + 0.5);
}

static Plain *make_room(Member *member, int at) {
    if (member->count == member->room) {
        member->room = 2 * member->room + 24;
        if (!PyMem_Resize(member->tasks, Plain, member->room)) Py_FatalError("out of memory");
    }
    memmove(member->tasks + at + 1, member->tasks + at, (member->count++ - at) * sizeof(Plain));
    return member->tasks + at;
}

static Plain plain_of(const char *ticket, PyObject *offer, double starts, uint32_t row) {
    return (Plain){
        .ticket = *(Ticket *)ticket, .row = row, .starts = starts, .offer = Py_NewRef(offer),
        .hold_ms = PyLong_AsDouble(FIELD(offer, HOLD_MS)), .lull_ms = PyLong_AsDouble(FIELD(offer, LULL_MS)),
        .remaining_ms = PyLong_AsDouble(FIELD(offer, REMAINING_MS)),
    };
}

static Row row_of(const Plain *task) {
    Row row = {task->ticket, FLOAT_KIND};
    memcpy(&row.word, &task->number, sizeof row.word);
    return row;
}

static int place_of(const Member *member, const void *key) {
    for (int at = 0; at < member->count; at++)
        if (!memcmp(&member->tasks[at].ticket, key, 8)) return at;
    return -1;
}

/* Each of the next three returns whether it has taken the frame. If not, the real core can take it from its start. */

static int take_tasks(Steady *steady, Member *member, Header header, const char *payload, double now, int *has_failure) {
    size_t tickets_bytes = header.count * sizeof(Ticket);
    if (header.size < tickets_bytes || member->count + header.count > MOST_TASKS) return 0;
    OWNED encoded = PyBytes_FromStringAndSize(payload + tickets_bytes, header.size - tickets_bytes);
    OWNED offers = encoded ? PyObject_CallOneArg(steady->decode, encoded) : NULL;
    if (!offers || PyList_Size(offers) != header.count) return 0;
    Desk *desk = member->desk;
    struct { uint32_t job, salt; } asked[MOST_TASKS];
    for (int at = 0; at < header.count; at++) {
        const char *ticket = payload + at * sizeof(Ticket);
        PyObject *offer = PyList_GET_ITEM(offers, at);
        for (int before = 0; before < at; before++)
            if (!memcmp(payload + before * sizeof(Ticket), ticket, 8)) return 0;
        OWNED question = place_of(member, ticket) < 0 ? question_of(desk, offer, ticket) : NULL;
        if (!question || !PyLong_Check(PyTuple_GET_ITEM(question, 2)) || check_input(offer, PyTuple_GET_ITEM(question, 1)) != 1)
            return 0;
        asked[at].job = PyLong_AsUnsignedLongMask(PyTuple_GET_ITEM(question, 0));
        asked[at].salt = PyLong_AsUnsignedLongMask(PyTuple_GET_ITEM(question, 2));
    }
    for (int at = 0; at < header.count; at++) {
        const char *ticket = payload + at * sizeof(Ticket);
        PyObject *offer = PyList_GET_ITEM(offers, at);
        OWNED fate = PyIter_Next(desk->fates);
        if (!fate || !PyFloat_Check(fate)) Py_FatalError("the fates have ended");
        double starts = now + PyLong_AsDouble(FIELD(offer, START_MS)) / 1000;
        int fails = signbit(PyFloat_AS_DOUBLE(fate)) != 0, place = member->count;
        Py_ssize_t row = add_record(desk, asked[at].job, ticket, starts, fails ? FAILED : 0);
        if (row < 0) Py_FatalError("out of memory");
        Plain task = plain_of(ticket, offer, starts, row);
        task.number = plain_number(task.salt = asked[at].salt, task.ticket.seat);
        task.finishes = starts + fabs(PyFloat_AS_DOUBLE(fate)) * member->factor;
        task.due = plain_held_until(member, &task);
        *has_failure |= task.fails = fails;
        while (place > member->finished && member->tasks[place - 1].finishes >= task.finishes) place--;
        *make_room(member, place) = task;
    }
    member->received += header.count;
    if (member->done != member->told && is_crowded(member)) wake_by(member, now);
    return 1;
}

static int take_outcomes(Member *member, Header header, const char *payload, double now) {
    if (header.size % sizeof(Outcome)) return 0;
    for (const Outcome *each = (Outcome *)payload; each < (Outcome *)(payload + header.size); each++) {
        int at = place_of(member, each), is_running = at >= member->finished;
        if (at < 0 || member->tasks[at].ticket.seat != each->seat || is_running != (each->outcome == CANCELLED)) continue;
        if (!is_running && at >= member->sent) return 0;
        Record *record = row_at(member->desk, member->tasks[at].row);
        record->answered = now - member->desk->epoch, record->outcome = each->outcome;
        Py_DECREF(member->tasks[at].offer);
        memmove(member->tasks + at, member->tasks + at + 1, (--member->count - at) * sizeof(Plain));
        member->sent -= !is_running, member->finished -= !is_running, member->done += is_running;
        if (is_running && (member->finished == member->count || is_crowded(member))) wake_by(member, now);
    }
    return 1;
}

static int take_hurry(Member *member, double now) {
    member->hurried = now;
    for (int at = member->sent; at < member->count; at++) {
        member->tasks[at].due = plain_held_until(member, &member->tasks[at]);
        if (at < member->finished && is_in_time(&member->tasks[at])) wake_by(member, now);
    }
    return 1;
}

/* Returns a borrowed None, or NULL. The worker calls `leave`. */
static PyObject *send_away(Member *member, const char *unread, size_t unread_bytes, const char *unsent, size_t unsent_bytes, double now) {
    OWNED worker = Py_NewRef(member->worker);
    OWNED done = PyObject_CallMethod(worker, "take_over", "y#y#d", unread, unread_bytes, unsent, unsent_bytes, now);
    return done ? Py_None : NULL;
}

static PyObject *read_one(Steady *steady, int fd, PyObject *clock) {
    static char data[READ_BYTES];
    Member *member = &steady->members[fd];
    fetch(member->tasks, member->count * sizeof(Plain)); /* while the kernel works */
    ssize_t size = recv(fd, data, sizeof data, 0);
    if (size < 0 && errno == EAGAIN) return Py_None;
    OWNED time = PyObject_CallNoArgs(clock); /* second, or a stall in between would start tasks early */
    REQUIRE(time && PyFloat_Check(time));
    double now = PyFloat_AS_DOUBLE(time);
    if (size <= 0) return send_away(member, NULL, 0, "", 0, now);
    finish_until(steady, member, now);
    size_t taken = 0;
    int has_failure = 0;
    Header header;
    for (size_t at = 0; !has_failure; taken = at) {
        const char *payload = next_frame((Py_buffer){data}, &at, size, READ_BYTES, &header);
        if (!payload || !(header.kind == TASKS      ? take_tasks(steady, member, header, payload, now, &has_failure)
                          : header.kind == OUTCOMES ? take_outcomes(member, header, payload, now)
                          : header.kind == HURRY    ? take_hurry(member, now)
                                                    : header.kind == BEAT))
            break;
    }
    PyErr_Clear(); /* the real core will meet the same error */
    member->give_up_at = now + steady->silent_s;
    steady->frames_received += taken == (size_t)size;
    if (has_failure || taken < (size_t)size) return send_away(member, data + taken, size - taken, "", 0, now);
    arm(steady, fd, now);
    return Py_None;
}

static PyObject *steady_read(Steady *steady, PyObject *args) {
    PyObject *ready, *clock;
    if (!PyArg_ParseTuple(args, "O!O", &PyList_Type, &ready, &clock)) return NULL;
    OWNED others = PyList_New(0);
    for (Py_ssize_t at = 0; others && at < PyList_GET_SIZE(ready); at++) {
        PyObject *event = PyList_GET_ITEM(ready, at);
        REQUIRE(PyTuple_Check(event) && PyTuple_GET_SIZE(event) == 2);
        long fd = PyLong_AsLong(PyTuple_GET_ITEM(event, 0));
        REQUIRE(fd >= 0);
        if (fd < steady->size && steady->members[fd].worker ? !read_one(steady, fd, clock) : PyList_Append(others, event)) return NULL;
    }
    return Py_XNewRef(others);
}

static PyObject *wake_one(Steady *steady, int fd, double now) {
    Member *member = &steady->members[fd];
    finish_until(steady, member, now + steady->early_s);
    if (member->wake_at > now + steady->early_s) return arm(steady, fd, now), Py_None;
    double moment = Py_MAX(now, member->wake_at);
    int going = member->finished - member->sent;
    if (moment > member->wake_at + steady->stall_s || moment >= member->give_up_at || going > member->until_resend)
        return send_away(member, "", 0, "", 0, now);
    char data[2 * sizeof(Header) + MOST_TASKS * sizeof(Row) + 2], *end = data;
    if (going) end = mempcpy(end, &(Header){going * sizeof(Row), NUMBERS, member->done}, sizeof(Header));
    for (int is_fresh = 1; is_fresh >= 0; is_fresh--)
        for (int at = member->sent; at < member->finished; at++)
            if (is_in_time(&member->tasks[at]) == is_fresh) {
                *(Row *)end = row_of(&member->tasks[at]), end += sizeof(Row);
                row_at(member->desk, member->tasks[at].row)->sent = moment - member->desk->epoch;
            }
    end = mempcpy(end, &(Header){2, BEAT, member->done}, sizeof(Header));
    end = mempcpy(end, &(uint16_t){member->received}, 2);
    member->sent = member->finished, member->told = member->done, member->until_resend -= going;
    member->wake_at = Py_MIN(moment + steady->beat_s, member->give_up_at);
    arm(steady, fd, now);
    if (!going && moment < member->muted_until) return Py_None;
    Tray *tray = member->tray == Py_None ? NULL : PyMemoryView_GET_BUFFER(member->tray)->buf;
    ssize_t sent = end - data;
    if (!tray || !put_in_tray(tray, data, sent)) {
        sent = send(fd, data, sent, MSG_NOSIGNAL);
        sent = Py_MAX(sent, 0);
        if (tray) tray->sent += sent;
    }
    if (sent < end - data) return send_away(member, "", 0, data + sent, end - data - sent, now);
    steady->frames_sent++;
    return Py_None;
}

static PyObject *steady_wake(Steady *steady, PyObject *args) {
    double now;
    int most;
    if (!PyArg_ParseTuple(args, "di", &now, &most)) return NULL;
    for (double now_ms = floor(now * 1000); steady->cursor < steady->size; steady->cursor++) {
        if (steady->armed[steady->cursor] > now_ms) continue;
        if (!most--) Py_RETURN_TRUE;
        OWNED lag_ms = PyLong_FromLong(1 + now_ms - steady->armed[steady->cursor]);
        PyObject *before = lag_ms ? PyDict_GetItem(steady->lag_ms, lag_ms) : NULL;
        OWNED after = lag_ms ? PyLong_FromLong(1 + (before ? PyLong_AsLong(before) : 0)) : NULL;
        if (!after || PyDict_SetItem(steady->lag_ms, lag_ms, after) || !wake_one(steady, steady->cursor, now)) return NULL;
    }
    steady->cursor = 0;
    Py_RETURN_FALSE;
}

static void clear_member(Member *member) {
    for (int at = 0; at < member->count; at++) Py_DECREF(member->tasks[at].offer);
    PyMem_Free(member->tasks);
    Py_XDECREF(member->worker);
    Py_XDECREF(member->tray);
    Py_XDECREF(member->desk);
    *member = (Member){0};
}

static PyObject *steady_enter(Steady *steady, PyObject *args) {
    int fd;
    PyObject *sent;
    Member new = {0};
    if (!PyArg_ParseTuple(args, "iOO!O!(LLLLddd)LddO", &fd, &new.worker, &DeskType, &new.desk, &PyList_Type, &sent, &new.done,
                          &new.told, &new.received, &new.crowded, &new.wake_at, &new.give_up_at, &new.hurried,
                          &new.until_resend, &new.factor, &new.muted_until, &new.tray))
        return NULL;
    REQUIRE(fd >= 0 && (fd >= steady->size || !steady->members[fd].worker));
    REQUIRE(new.tray == Py_None || (PyMemoryView_Check(new.tray) && PyMemoryView_GET_BUFFER(new.tray)->len == sizeof(Tray)));
    Desk *desk = new.desk;
    if (PyList_GET_SIZE(sent) + desk->count > MOST_TASKS) Py_RETURN_FALSE;
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(sent); at++) {
        PyObject *task = PyList_GET_ITEM(sent, at);
        REQUIRE(is_whole(task) && PyBytes_Size(FIELD(task, ROW)) == sizeof(Row) && row_at(desk, PyLong_AsSize_t(FIELD(task, NOTE))));
        if (((Row *)PyBytes_AS_STRING(FIELD(task, ROW)))->kind != FLOAT_KIND) Py_RETURN_FALSE;
    }
    for (Py_ssize_t at = 0; at < desk->count; at++)
        if (!PyLong_Check(desk->entries[at].answer)) Py_RETURN_FALSE;
    for (new.sent = new.finished = PyList_GET_SIZE(sent); new.count < new.sent || desk->count;) {
        Entry entry = new.count < new.sent ? (Entry){.task = Py_NewRef(PyList_GET_ITEM(sent, new.count))} : desk->entries[--desk->count];
        OWNED task = entry.task;
        OWNED salt = entry.answer;
        if (salt && PyObject_IsTrue(FIELD(task, OUTCOME))) continue;
        Plain plain = plain_of(PyBytes_AS_STRING(FIELD(task, TICKET)), FIELD(task, OFFER), PyFloat_AS_DOUBLE(FIELD(task, STARTS)),
                               PyLong_AsSize_t(FIELD(task, NOTE)));
        if (salt) plain.number = plain_number(plain.salt = PyLong_AsUnsignedLongMask(salt), entry.seat);
        else memcpy(&plain.number, PyBytes_AS_STRING(FIELD(task, ROW)) + offsetof(Row, word), sizeof plain.number);
        plain.finishes = entry.finishes, plain.due = entry.due;
        *make_room(&new, new.count) = plain;
    }
    if (fd >= steady->size && !(PyMem_Resize(steady->members, Member, fd + 1) && PyMem_Resize(steady->armed, double, fd + 1)))
        Py_FatalError("out of memory");
    for (; steady->size <= fd; steady->size++) steady->members[steady->size] = (Member){0}, steady->armed[steady->size] = INFINITY;
    Py_INCREF(new.worker), Py_INCREF(new.tray), Py_INCREF(desk);
    steady->members[fd] = new;
    arm(steady, fd, 0);
    Py_RETURN_TRUE;
}

static PyObject *steady_leave(Steady *steady, PyObject *args) {
    int fd;
    if (!PyArg_ParseTuple(args, "i", &fd)) return NULL;
    REQUIRE(fd >= 0 && fd < steady->size && steady->members[fd].worker);
    __attribute__((cleanup(clear_member))) Member old = steady->members[fd];
    steady->members[fd] = (Member){0}, steady->armed[fd] = INFINITY;
    OWNED tasks = PyList_New(0);
    OWNED fresh = PyList_New(0);
    OWNED late = PyList_New(0);
    if (!tasks || !fresh || !late) return NULL;
    for (int at = old.count - 1; at >= 0; at--) {
        Plain *plain = &old.tasks[at];
        Row row = row_of(plain);
        OWNED task = PyObject_CallFunction(TASK_TYPE, "y#Ody#OO", &plain->ticket, sizeof(Ticket), plain->offer, plain->starts, &row,
                                           at < old.finished ? sizeof row : 0, Py_None, at < old.sent ? Py_True : Py_False);
        OWNED note = PyLong_FromUnsignedLong(plain->row);
        if (!task || !note || PyList_Append(tasks, task)) return NULL;
        Py_SETREF(FIELD(task, NOTE), Py_NewRef(note));
        if (at >= old.finished) {
            PyObject *answer = plain->fails ? Py_NewRef(old.desk->fail) : PyLong_FromUnsignedLong(plain->salt);
            if (!answer) return NULL;
            insert(old.desk, (Entry){plain->finishes, plain->due, Py_NewRef(task), answer, plain->row, plain->ticket.seat});
        } else if (at >= old.sent && PyList_Insert(is_in_time(plain) ? fresh : late, 0, task))
            return NULL;
    }
    return Py_BuildValue("(LLLLddd)OOOL", old.done, old.told, old.received, old.crowded, old.wake_at, old.give_up_at, old.hurried,
                         tasks, fresh, late, old.until_resend);
}

static PyObject *new_steady(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Steady given = {0};
    if (!PyArg_ParseTuple(args, "OO!idddd", &given.decode, &PyDict_Type, &given.lag_ms, &given.few_tasks, &given.beat_s,
                          &given.silent_s, &given.stall_s, &given.early_s))
        return NULL;
    Steady *steady = (Steady *)type->tp_alloc(type, 0);
    if (!steady) return NULL;
    given.ob_base = steady->ob_base;
    Py_INCREF(given.decode), Py_INCREF(given.lag_ms);
    *steady = given;
    return (PyObject *)steady;
}

static void free_steady(Steady *steady) {
    for (int fd = 0; fd < steady->size; fd++) clear_member(&steady->members[fd]);
    PyMem_Free(steady->members), PyMem_Free(steady->armed);
    Py_DECREF(steady->decode), Py_DECREF(steady->lag_ms);
    Py_TYPE(steady)->tp_free(steady);
}

static PyMethodDef steady_methods[] = {
    {"enter", (PyCFunction)steady_enter, METH_VARARGS, NULL},
    {"leave", (PyCFunction)steady_leave, METH_VARARGS, NULL},
    {"read", (PyCFunction)steady_read, METH_VARARGS, NULL},
    {"wake", (PyCFunction)steady_wake, METH_VARARGS, NULL},
    {NULL},
};

static PyMemberDef steady_members[] = {
    {"frames_sent", T_LONGLONG, offsetof(Steady, frames_sent), READONLY},
    {"frames_received", T_LONGLONG, offsetof(Steady, frames_received), READONLY},
    {NULL},
};

static PyTypeObject SteadyType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "tallyhouse.drill._desk.Steady", .tp_basicsize = sizeof(Steady),
    .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = new_steady, .tp_dealloc = (destructor)free_steady,
    .tp_methods = steady_methods, .tp_members = steady_members,
};
