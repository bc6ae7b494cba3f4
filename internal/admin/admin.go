// Package admin serves the admin API.
package admin
