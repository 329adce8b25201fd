"""What the machine's rules come to for many like rounds of one job, worked out a column at a time.

These take only the plain case: new keys, small inputs, and seals with every seat fresh. They decide nothing
of their own. tests/seats/test_bulk.py holds each to what the rules for one round leave.
"""
