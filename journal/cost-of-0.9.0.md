# What the fixes from bug 3001 on cost

The fixes changed dealing, counts, relays and consensus, so both storms ran at full size with TLS, in turn with 0.8.0, on one virtual machine of 32 cores.
They were timed together, and not one by one.

| | Violations | p99, ms | p99.9, ms | Failover, ms | Cores | Late work counted |
| --- | --- | --- | --- | --- | --- | --- |
| `storm`, relays of 400, 0.8.0 | 0; 0; 0 | 1,011; 1,031; 1,069 | 1,300; 1,334; 1,534 | 220; 340; 309 | 4.8; 4.5; 4.3 | 0.990; 0.992; 0.991 |
| The same, 5c147c96 | 0; 0; 0 | 967; 1,018; 953 | 1,476; 1,516; 1,213 | 276; 312; 185 | 4.5; 4.9; 4.1 | 0.994; 0.994; 0.994 |
| `storm-machines`, relays of 40, 0.8.0 | 197; 329; 167 | Starts skipped | | 244; 221; 260 | 5.6; 5.7; 5.5 | 0.938; 0.950; 0.937 |
| The same, 5c147c96 | 0; 0; 0 | 1,154; 1,126; 1,107 | 1,287; 1,280; 1,283 | 387; 190; 169 | 5.8; 5.3; 5.3 | 0.979; 0.977; 0.975 |

Before these fixes, 0.9.0 gave a p99 of 966 to 1,021 ms and 1,135 to 1,150 ms on another day. So no cost shows above the noise. Only one run of the six met every bound.

Dealing and admission changed a little more, so both ran again on the final source, 9f9998ff.

| | Violations | p99, ms | Failover, ms | Cores |
| --- | --- | --- | --- | --- |
| `storm`, 0.8.0 | 0; 0; 0 | 1,046; 995; 986 | 406; 243; 264 | 5.2; 4.3; 4.4 |
| `storm`, 9f9998ff | 0; 0; 0 | 975; 964; 962 | 235; 211; 239 | 4.6; 4.3; 4.4 |
| `storm-machines`, 0.8.0 | 424; 73; 831 | Starts skipped; 1,871; starts skipped | 345; 206; 350 | 5.6; 5.2; 5.8 |
| `storm-machines`, 9f9998ff | 0; 0; 0 | 1,129; 1,170; 1,125 | 270; 208; 252 | 5.7; 5.9; 5.5 |

None of these met every bound: `storm` missed its p99.9 each time, and `storm-machines` its p99 and its share of late work.
