## window: 12:13:54 to 12:22:24, 510 s

| Role | Machines | Cores | Busy cores | Computing, % | Kernel and tunnel | Stolen | On disk | Idle | Busy or stolen, % † | Threads waiting for a core † | Seconds with a stall of 20 ms, % † |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | 10 | 78 | 37.7 | 33 | 15 | 12 | 0 | 40 | 60, 64, 67 | 1.5, 1.5, 1.7 | 2, 5, 7 |
| index | 4 | 16 | 5.2 | 23 | 10 | 7 | 0 | 60 | 36, 55, 55 | 0.1, 0.3, 0.3 | 2, 15, 15 |
| query | 32 | 127 | 47.3 | 26 | 12 | 9 | 0 | 53 | 45, 58, 69 | 0.5, 0.9, 1.0 | 1, 9, 41 |
| stream | 4 | 32 | 10.0 | 19 | 13 | 9 | 4 | 55 | 37, 45, 45 | 0.2, 0.5, 0.5 | 0, 11, 11 |
| client | 4 | 27 | 8.6 | 15 | 17 | 6 | 0 | 62 | 35, 44, 44 |  | 0, 0, 0 |
| store | 23 | 74 | 17.2 | 8 | 15 | 8 | 0 | 68 | 29, 38, 50 |  | 1, 3, 5 |

| Role | In, MB/s † | Out † | Thousand packets out † | Resent a second † | Written, MB/s † | Out in the busiest second † |
| --- | --- | --- | --- | --- | --- | --- |
| gateway | 43, 46, 46 | 19, 23, 24 | 16, 18, 19 | 1, 2, 2 | 1, 1, 1 | 32, 34, 35 |
| index | 56, 62, 62 | 42, 72, 72 | 2, 2, 2 | 10, 15, 15 | 0, 0, 0 | 289, 305, 305 |
| query | 12, 16, 18 | 4, 6, 7 | 3, 4, 4 | 0, 1, 2 | 9, 11, 12 | 49, 64, 92 |
| stream | 38, 43, 43 | 114, 159, 159 | 10, 12, 12 | 1, 10, 10 | 50, 56, 56 | 326, 367, 367 |
| client | 3, 3, 3 | 18, 18, 18 | 13, 14, 14 | 0, 0, 0 | 0, 1, 1 | 19, 19, 19 |
| store | 35, 36, 37 | 43, 45, 47 | 2, 2, 4 | 3, 5, 6 | 20, 22, 24 | 104, 120, 144 |

| Mean ms: the middle half / the slowest 1% | strong | session | bounded | eventually | insert | delete |
| --- | --- | --- | --- | --- | --- | --- |
| Calls a second | 5675 | 5182 | 15668 | 107 | 6431 | 1880 |
| The p99's bucket | 40 to 60 | 30 to 40 | 30 to 40 | 40 to 60 | 40 to 60 | 80 to 120 |
| **All** | 19.4 / 95.2 | 10.6 / 55.1 | 10.4 / 49.1 | 11.8 / 59.6 | 16.6 / 113.0 | 32.0 / 157.0 |
| **request** | 0.4 / 1.3 | 0.4 / 1.4 | 0.4 / 1.5 | 0.4 / 1.2 | 0.4 / 0.5 | 0.1 / 15.7 |
| **queue** | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |  |  |
| **query nodes** | 9.9 / 23.4 | 9.7 / 41.3 | 9.6 / 43.7 | 8.1 / 46.2 |  |  |
| · hedged | 0.1 / 1.4 | 0.0 / 5.8 | 0.0 / 6.5 | 0.0 / 1.1 |  |  |
| · network | 7.9 / 15.1 | 7.8 / 25.9 | 7.8 / 27.6 | 6.1 / 20.8 |  |  |
| · queue | 0.4 / 3.9 | 0.4 / 5.3 | 0.4 / 5.2 | 1.2 / 18.1 |  |  |
| · work | 0.3 / 1.2 | 0.3 / 1.1 | 0.3 / 0.9 | 0.6 / 5.6 |  |  |
| **snapshot** | 8.6 / 67.4 | 0.0 / 1.5 | 0.0 / 0.6 | 0.0 / 0.0 |  |  |
| · feed | 1.1 / 31.0 | 0.0 / 0.4 | 0.0 / 0.1 |  |  |  |
| · grant | 14.5 / 44.5 | 0.0 / 1.0 | 0.0 / 0.5 |  |  |  |
| · probe | 2.2 / 2.3 | 0.0 / 0.1 | 0.0 / 0.0 |  |  |  |
| **read replica** | 0.3 / 1.6 | 0.3 / 10.0 | 0.2 / 2.5 | 1.1 / 3.9 |  |  |
| **held** |  |  |  |  | 2.1 / 4.9 | 2.2 / 3.3 |
| **commit** |  |  |  |  | 13.9 / 106.3 | 14.1 / 63.1 |
| **other replicas** |  |  |  |  |  | 15.4 / 74.1 |
| **rest of the read** | 0.2 / 1.6 | 0.2 / 0.8 | 0.2 / 0.8 | 2.2 / 8.2 |  |  |
| **reply** | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.1 | 0.2 / 1.3 | 0.1 / 0.8 |

| Waited for, by 68253 slow calls | Role | Of them, % | Mostly in | Unit | Work (the role's median) | Processor ms for each | Busy, % | Stolen, % | Seconds with a stall, % | Resent a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| machine-26 | stream | 29 | commit | MB/s | 159 (132) | 11.9 (12) | 39.1 (31.2) | 6.13 (6.49) | 0.609 (0.504) | 3.86 (2.55) |
| machine-28 | stream | 20 | commit | MB/s | 150 (132) | 10.1 (12) | 31.8 (31.2) | 4.98 (6.49) | 0.207 (0.504) | 1.24 (2.55) |
| machine-29 | stream | 17 | commit | MB/s | 114 (132) | 12 (12) | 30.6 (31.2) | 6.86 (6.49) | 0.399 (0.504) | 1.16 (2.55) |
| machine-27 | stream | 15 | commit | MB/s | 75.3 (132) | 15 (12) | 25.3 (31.2) | 17.9 (6.49) | 11.2 (0.504) | 9.6 (2.55) |
| machine-43 | query | 2 | query nodes | reads/s | 2370 (4670) | 0.266 (0.21) | 26.4 (36.5) | 42.4 (8.19) | 40.5 (1.49) | 1.71 (0.485) |
| machine-34 | query | 2 | query nodes | reads/s | 6090 (4670) | 0.278 (0.21) | 55.4 (36.5) | 2.45 (8.19) | 0.795 (1.49) | 0.718 (0.485) |
| machine-31 | gateway | 2 | request | calls/s | 2340 (3680) | 0.908 (0.676) | 40.1 (47.7) | 26.6 (12.1) | 5.38 (2.19) | 1.48 (0.948) |
| machine-84 | gateway | 1 | request | calls/s | 3040 (3680) | 0.8 (0.676) | 47.1 (47.7) | 16.7 (12.1) | 2.59 (2.19) | 1.21 (0.948) |

† The median machine, the 90th percentile and the last. Where no node runs, computing includes a tunnel that runs outside the kernel.
