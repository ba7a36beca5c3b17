# What a fresh pair of eyes found
