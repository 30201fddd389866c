// Importer publishes one record from outside the Harrowgate module.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"time"

	"corvale.example/harrowgate/client"
)

func main() {
	if err := publish(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func publish(file, edge string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	credential, err := client.LoadCredential(file)
	if err != nil {
		return err
	}
	gateway, err := client.Dial(ctx, client.Config{Edges: []string{edge}, Credential: credential})
	if err != nil {
		return err
	}
	_, err = gateway.Publish(ctx, "imported/hello", []byte("hello"))
	return errors.Join(err, gateway.Close(ctx))
}
