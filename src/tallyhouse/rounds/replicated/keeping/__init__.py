"""How long a round's records are kept: from when the round seals in order, however late that is.

A record is stored with an expiry, which for a round that has yet to seal rests on a guess: the job's latest
deadline, or sooner if it keeps little. An outage, a restore or a slow round can make that wrong.
 So no record expires while its round is
unsealed, and a job notes each **stretch** of rounds that sealed later than was guessed.
"""
