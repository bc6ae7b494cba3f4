# The front half of a booking
