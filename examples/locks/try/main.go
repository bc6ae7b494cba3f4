// Command try uses the lock service that runs in a data folder.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/ferrybook/mayfly"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: try DATA-FOLDER")
	}
	if err := try(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func try(dataFolder string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := mayfly.Dial(dataFolder)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Create(ctx, "office"); err != nil {
		return err
	}

	for _, w := range []struct{ id, command string }{
		{"a1", "acquire ada 600000"},
		{"g1", "acquire grace 1000"},
		{"a2", "release ada"},
		{"a1", "acquire ada 600000"}, // a late retry gets its first answer, and takes nothing
		{"g2", "acquire grace 1000"},
	} {
		r, err := c.Write(ctx, "office", "printer", w.id, []byte(w.command))
		if err != nil {
			return err
		}
		fmt.Printf("%s %-18s -> %s\n", w.id, w.command, r.Answer)
	}

	time.Sleep(1500 * time.Millisecond)
	r, err := c.Read(ctx, "office", "printer", nil)
	if err != nil {
		return err
	}
	fmt.Printf("after the lease: %s\n", r.Answer)

	for d, err := range c.History(ctx, "office", 1) {
		if err != nil {
			return err
		}
		fmt.Printf("history %d: %s\n", d.Index, d.Command)
	}
	return nil
}
