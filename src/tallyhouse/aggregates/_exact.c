/* Adds floats without rounding, in one fixed-point number wide enough for them all. */

#include "../native.h"

/* Each limb stands for 32 bits, from 2^-1074 up, and has 31 to spare so that carries can wait. */
#define LIMBS 68
#define LEAST_EXPONENT -1074

/* Floats in a row that share a sign and an exponent, as sorted ones mostly do, are first added as integers. */
#define MOST_ALIKE 2048
typedef struct {
    int64_t *limbs;
    uint64_t digits;
    unsigned head, count; /* the sign and the exponent, and how many floats are in `digits` */
} Sum;

static inline void settle(Sum *sum) {
    int biased = sum->head & 0x7FF, place = biased ? biased - 1 : 0;
    unsigned __int128 shifted = (unsigned __int128)sum->digits << place % 32;
    int64_t sign = sum->head >> 11 ? -1 : 1;
    for (int k = 0; k < 3; k++)
        sum->limbs[place / 32 + k] += sign * (uint32_t)(shifted >> 32 * k);
    sum->digits = sum->count = 0;
}

static inline void add(Sum *sum, double number) {
    uint64_t bits;
    memcpy(&bits, &number, sizeof bits);
    if (bits >> 52 != sum->head || sum->count == MOST_ALIKE)
        settle(sum);
    sum->head = bits >> 52, sum->count++;
    sum->digits += (bits & (((uint64_t)1 << 52) - 1)) | (uint64_t)((sum->head & 0x7FF) != 0) << 52;
}

static PyObject *value_of(Sum sum) {
    settle(&sum);
    uint32_t words[LIMBS];
    int64_t carry = 0;
    for (int k = 0; k < LIMBS; k++, carry >>= 32)
        words[k] = carry += sum.limbs[k];
    int low = 0;
    while (low < LIMBS - 1 && !words[low])
        low++;
    return Py_BuildValue("(y#i)", words + low, (Py_ssize_t)(LIMBS - low) * 4, LEAST_EXPONENT + 32 * low);
}

static PyObject *total(PyObject *module, PyObject *args) {
    BORROWED(numbers);
    if (!PyArg_ParseTuple(args, "y*", &numbers))
        return NULL;
    REQUIRE(COUNT(numbers, double) < INT32_MAX);
    Sum sum = {(int64_t[LIMBS]){0}};
    for (size_t i = 0; i < COUNT(numbers, double); i++)
        add(&sum, AT(numbers, double, i));
    return value_of(sum);
}

static PyObject *total_squares(PyObject *module, PyObject *args) {
    BORROWED(numbers);
    double scale, centre;
    if (!PyArg_ParseTuple(args, "y*dd", &numbers, &scale, &centre))
        return NULL;
    REQUIRE(COUNT(numbers, double) < INT32_MAX);
    Sum sum = {(int64_t[LIMBS]){0}};
    for (size_t i = 0; i < COUNT(numbers, double); i++) {
        double offset = AT(numbers, double, i) / scale - centre;
        add(&sum, offset * offset);
    }
    return value_of(sum);
}

static PyMethodDef functions[] = {{"total", total, METH_VARARGS}, {"total_squares", total_squares, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_exact", .m_methods = functions};

PyMODINIT_FUNC PyInit__exact(void) { return PyModule_Create(&definition); }
