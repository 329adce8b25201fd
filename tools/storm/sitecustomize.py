"""Python runs this in each process that `meter.measuring` starts, since this folder is on its path."""

import os
import sys

if "serve" in sys.orig_argv or "driver" in sys.orig_argv:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    import meter
    import takeovers

    if os.environ.get(meter.NO_BALANCING):
        from tallyhouse.gateway.presence import rebalancer

        rebalancer.BALANCE_SHARE = 0.0
    if phases := os.environ.get(meter.PHASES):
        import marks

        marks.install_in_node() if "serve" in sys.orig_argv else marks.install_in_driver()
    is_metered = os.environ.get(meter.FOLDER) and phases != "only"
    if is_metered and "serve" in sys.orig_argv:
        meter.install_in_node()
        takeovers.install()
    elif is_metered:
        import timeline

        meter.install_in_driver()
        timeline.install()
    meter.STALL_S = float(os.environ.get("METER_STALL_S", meter.STALL_S))
