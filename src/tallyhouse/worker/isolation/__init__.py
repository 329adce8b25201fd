"""Python handlers that run in processes of their own. Each runs the program again, and copies nothing.

`origin` says how the program began, and `boot` begins it so again, under the guard of `tallyhouse.rerun`.
`program` is the worker's side and `main` the process's, and they speak by `messages`.
"""
