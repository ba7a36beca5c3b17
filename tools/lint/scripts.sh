#!/usr/bin/env bash
# scripts.sh BIN: lints the Python and shell files with the tools in BIN, and type-checks the Python that is not a test.
# The files in unchecked.txt are older than these checks.
set -euo pipefail
bin=$1
cd "$(dirname "$0")/../.."

python=() typed=() shell=()
while read -r file; do
	kind=${file##*.}
	if [[ ${file##*/} != *.* ]]; then
		kind=$(head -n 1 "$file" | tr -d '\0')
	fi
	case $kind in
	py | '#!'*python*)
		python+=("$file")
		[[ $file == test/* || $file == */testdata/* ]] || typed+=("$file")
		;;
	sh | '#!'*sh) shell+=("$file") ;;
	esac
done < <(find . \( -name .git -o -name .tools -o -name node_modules -o -path ./bin \) -prune -o -type f -print |
	cut -c 3- | grep -vxFf tools/lint/unchecked.txt)

"$bin/ruff" check --no-cache --quiet "${python[@]}"
if ((${#typed[@]})); then
	"$bin/mypy" --strict --ignore-missing-imports --scripts-are-modules --cache-dir /dev/null "${typed[@]}"
fi
if command -v shellcheck >/dev/null || [[ ${CI:-} ]]; then
	shellcheck "${shell[@]}"
else
	echo "shellcheck is not installed, so the shell scripts were not checked."
fi
