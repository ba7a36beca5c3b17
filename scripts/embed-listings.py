#!/usr/bin/env python3
"""Turns a text file of listings, one a line, into real embeddings for the marketplace workload.

    pip install wordllama==0.4.0.post1 tokenizers==0.21.4
    apt-cache dumpavail | sed -n 's/^Description: //p' | scripts/embed-listings.py - listings
    tidewater bench --cluster DIR --workload marketplace --file listings --rows 40000 --rate 100

The default model is WordLlama's of 256 dimensions. Its weights are inside the package, so nothing
is downloaded. With sentence-transformers installed, --model names one of its models instead, such
as sentence-transformers/all-mpnet-base-v2, which has 768 dimensions.

Some lines are held out of the listings: half become queries as they are, and
half give one to three of their words to a keyword query. Every vector has unit length.
"""
import argparse
import importlib.util
import pathlib
import random
import re
from collections.abc import Callable

import numpy as np
from safetensors.numpy import load_file
from tokenizers import Tokenizer

HELD_OUT, BATCH = 4000, 4000


def load_model():
    """Returns a function that embeds some texts, each as the mean of its tokens' vectors."""
    # The package's own loader may try the network, so its files are read directly.
    package = pathlib.Path(importlib.util.find_spec("wordllama").origin).parent
    (weights,) = load_file(package / "weights/l2_supercat_256.safetensors").values()
    weights = weights.astype("f4")
    tokenizer = Tokenizer.from_file(str(package / "tokenizers/l2_supercat_tokenizer_config.json"))

    def embed(texts):
        encoded = tokenizer.encode_batch(texts, add_special_tokens=False)
        vectors = np.stack([weights[text.ids].mean(axis=0) for text in encoded])
        return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)

    return embed


def load_transformer(name: str, dtype: str) -> Callable[[list[str]], np.ndarray]:
    """Returns a function that embeds some texts with a sentence-transformers model."""
    import torch
    from sentence_transformers import SentenceTransformer

    model = SentenceTransformer(name).to(getattr(torch, dtype))

    def embed(texts: list[str]) -> np.ndarray:
        vectors = model.encode(texts, batch_size=128, convert_to_tensor=True).float().cpu().numpy()
        return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)

    return embed


def keywords(line, rng):
    """Returns one to three words of a line. It prefers long words, as most short ones say little."""
    words = re.findall(r"[^\W\d_]{4,}", line.lower()) or line.split()
    return " ".join(rng.sample(words, min(len(words), rng.choice([1, 2, 2, 3]))))


def write_fvecs(path, texts, embed):
    with open(path, "wb") as file:
        for start in range(0, len(texts), BATCH):
            vectors = embed(texts[start:start + BATCH]).astype("<f4")
            np.insert(vectors.view("<i4"), 0, vectors.shape[1], axis=1).tofile(file)
    print(f"{path}: {len(texts)} vectors")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("text", type=argparse.FileType(encoding="utf-8", errors="replace"), help="the listings, or - for standard input")
    parser.add_argument("folder", type=pathlib.Path, help="where to write the vectors")
    parser.add_argument("--model", help="a sentence-transformers model, by name or folder")
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32", help="the precision at which --model runs")
    args = parser.parse_args()

    lines = sorted({line.strip() for line in args.text} - {""})
    if len(lines) < 2 * HELD_OUT:
        parser.error(f"the text has {len(lines)} different lines, and at least {2 * HELD_OUT} are needed")
    rng = random.Random(1)
    rng.shuffle(lines)
    held_out, listings = lines[:HELD_OUT], lines[HELD_OUT:]

    embed = load_transformer(args.model, args.dtype) if args.model else load_model()
    args.folder.mkdir(parents=True, exist_ok=True)
    write_fvecs(args.folder / "listings.fvecs", listings, embed)
    write_fvecs(args.folder / "similar.fvecs", held_out[::2], embed)
    write_fvecs(args.folder / "keywords.fvecs", [keywords(line, rng) for line in held_out[1::2]], embed)


main()
