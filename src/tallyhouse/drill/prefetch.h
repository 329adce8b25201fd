/* Brings the objects that a batch of workers is about to use into the CPU's cache. It changes nothing.
 *
 * The interpreter follows one pointer at a time, and waits for memory at each. Walking the same objects
 * breadth first lets those waits overlap.
 */

#define LINE_BYTES 64
#define MOST_OBJECTS 4096 /* in one call, so that the first are still in the cache when they are used */
#define MOST_ITEMS 32     /* of one list or dict */
#define DICT_ITEM_BYTES 48 /* about, with its share of the table's slack */

typedef struct {
    PyObject *objects[MOST_OBJECTS]; /* borrowed: no Python code runs during a walk */
    int count;
    double now;
} Queue;

static void fetch(const void *start, Py_ssize_t bytes) {
    for (Py_ssize_t at = 0; start && bytes && at < bytes + LINE_BYTES - 1; at += LINE_BYTES)
        __builtin_prefetch((const char *)start + Py_MIN(at, bytes - 1));
}

static void push(Queue *queue, PyObject *object) {
    if (object && object != Py_None && queue->count < MOST_OBJECTS) {
        fetch(object, 48);
        queue->objects[queue->count++] = object;
    }
}

static int is_among(PyObject *object, PyObject *types) {
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(types); at++)
        if (PyTuple_GET_ITEM(types, at) == (PyObject *)Py_TYPE(object))
            return 1;
    return 0;
}

static void fetch_body(PyObject *object) {
    fetch(object, Py_TYPE(object)->tp_basicsize);
    if (PyList_CheckExact(object))
        fetch(((PyListObject *)object)->ob_item, 8 * Py_MIN(PyList_GET_SIZE(object) + 1, MOST_ITEMS));
    else if (PyDict_CheckExact(object))
        fetch(((PyDictObject *)object)->ma_keys,
              DICT_ITEM_BYTES * Py_MIN(PyDict_GET_SIZE(object) + 8, MOST_ITEMS));
    else if (Py_IS_TYPE(object, &DeskType))
        fetch(((Desk *)object)->entries, sizeof(Entry) * Py_MIN(((Desk *)object)->count, MOST_ITEMS));
}

static void push_contents(Queue *queue, PyObject *object) {
    if (PyList_CheckExact(object)) {
        for (Py_ssize_t size = PyList_GET_SIZE(object), at = Py_MAX(0, size - MOST_ITEMS); at < size; at++)
            push(queue, PyList_GET_ITEM(object, at));
    } else if (PyDict_CheckExact(object)) {
        PyObject *key, *value;
        Py_ssize_t at = 0;
        for (int seen = 0; seen < MOST_ITEMS && PyDict_Next(object, &at, &key, &value); seen++) {
            push(queue, key);
            push(queue, value);
        }
    } else if (Py_IS_TYPE(object, &DeskType)) {
        Desk *desk = (Desk *)object;
        for (Py_ssize_t at = desk->count - 1; at >= Py_MAX(0, desk->count - MOST_ITEMS); at--) {
            if (desk->entries[at].finishes > queue->now) break;
            push(queue, desk->entries[at].task);
            push(queue, desk->entries[at].answer);
            fetch(PyByteArray_AS_STRING(desk->rows) + desk->entries[at].row * sizeof(Record), sizeof(Record));
        }
    } else {
        for (PyTypeObject *type = Py_TYPE(object); type; type = type->tp_base)
            for (PyMemberDef *slot = type->tp_members; slot && slot->name; slot++)
                if (slot->type == T_OBJECT_EX)
                    push(queue, *(PyObject **)((char *)object + slot->offset));
    }
}

static PyObject *prefetch(PyObject *module, PyObject *args) {
    PyObject *roots, *types;
    Queue queue;
    if (!PyArg_ParseTuple(args, "O!O!d", &PyList_Type, &roots, &PyTuple_Type, &types, &queue.now)) return NULL;
    queue.count = 0;
    push_contents(&queue, roots);
    for (int start = 0, root_level = 1; start < queue.count; root_level = 0) {
        int end = start;
        for (int at = start; at < queue.count; at++)
            if (root_level || is_among(queue.objects[at], types))
                fetch_body(queue.objects[end++] = queue.objects[at]);
        for (queue.count = end; start < end; start++)
            push_contents(&queue, queue.objects[start]);
    }
    Py_RETURN_NONE;
}
