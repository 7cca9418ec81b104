// Counts from zero after reading the clock: first alone, and then in goroutines that the collector and signals interrupt.
package main

import (
	"fmt"
	"runtime"
	"time"
)

type totals struct{ bases, gaps int64 }

//go:noinline
func count(into *totals) {
	for read := 0; read < 1000; read++ {
		into.bases += 100
	}
}

//go:noinline
func timed() (time.Time, totals) {
	began := time.Now()
	var all totals
	count(&all)
	return began, all
}

func main() {
	_, all := timed()
	results := make(chan totals)
	for range 4 {
		go func() {
			for round := range 500 {
				if round%100 == 0 {
					runtime.GC()
				}
				_, part := timed()
				results <- part
			}
		}()
	}
	for range 4 * 500 {
		part := <-results
		all = totals{all.bases + part.bases, all.gaps + part.gaps}
	}
	fmt.Printf("%d bases, %d gaps\n", all.bases, all.gaps)
}
