# What fails when cores are taken away

CI refused three submissions, each for one chance failure among about 2,200 jobs. A virtual machine's host took 13 to 30% of the processor time for minutes on end,
and own cores are no protection against that. So we ran the jobs that share cores [under such stalls](../../tools/ci/stalls.py), which `make repeat` now adds.
