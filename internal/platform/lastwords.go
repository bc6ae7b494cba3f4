package platform

// WorkerEnded begins the account of a crash in a Trouble. After its colon come the worker's last words, which may have a customer's data.
const WorkerEnded = "a worker ended with "
