"""Python handlers that run in processes of their own, which inherit nothing from the worker's program.

`program` is the worker's side and `main` the process's, and they speak by `messages`. What a process needs is
sent to it as a `parcel`: the handler (`pickling`), the `variables` of its modules, and the `changes`
to libraries, which a `rehearsal` of their imports shows. The process then holds what it has loaded against
the worker's `description` of the program, and mends or refuses what differs (`likeness`).
"""
