# What fails when cores are taken away
