#!/bin/bash
# What shell scripts do, round after round. Nothing that it prints depends on timing.
set -uo pipefail
export LC_ALL=C
work=$(mktemp -d)
trap 'rm -r "$work"; echo cleaned up' EXIT
trap 'echo got USR1' USR1
for round in $(seq "$1"); do
    seq $((round * 100)) 30000 | sed 's/1/one/g' | sort -r | xz -1 | tee "$work/kept.xz" | xz -d | sha256sum
    xz -dc "$work/kept.xz" | while read -r line; do echo "${line^^}"; done | head -n 300 | (read -r first; echo "$first"; wc -l)
    yes "$round" | head -n 2
    echo "statuses ${PIPESTATUS[*]}"
    diff <(seq "$round") <(seq $((round + 1)))
    read -r sum <<< "$(echo $((round + $(echo 4))))"
    (cd "$work" && sum=0 && exit 7)
    echo "$? $sum"

    mkfifo "$work/fifo"
    seq 20000 > "$work/fifo" &
    gzip < "$work/fifo" | gzip -d | tail -n 1
    wait $!
    echo old > "$work/a" && ln "$work/a" "$work/b" && ln -s b "$work/c" && echo new >> "$work/c"
    touch -d 2001-02-03 "$work/a" && cat "$work/a" && stat -c '%h %s %Y' "$work/b"
    [ "$work/kept.xz" -nt "$work/c" ] && mv "$work/a" "$work/d" && rm "$work"/{b,c,fifo} && gzip -f "$work/d" && ls "$work"

    kill -USR1 $$
    timeout 0.05 sleep 1000
    echo "timeout gave $?"
    seq 6 | xargs -P 3 -n 1 sh -c 'echo $(($0 * $0))' | sort -n | paste -s
    sh -c 'kill -TERM $$'
    echo "a signal gave $?"
done 2> /dev/null
timeout 0.2 sh -c 'while :; do :; done'
echo "a loop with no call gave $?"
seq 100000 | tee >(xz -1 > late.xz) | wc -l
