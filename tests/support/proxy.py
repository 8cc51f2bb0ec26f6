"""A loopback TCP proxy that cuts connections or corrupts their data."""

import contextlib
import socket
import threading

from support.process import split_address

TO_SERVER = "to_server"
TO_CLIENT = "to_client"


class Proxy:
    """Forwards connections from `address` to `target_address`. A context manager."""

    def __init__(self, target_address):
        self.connection_count = 0
        self.blocked_chunk_count = 0
        self.flipped_bit_count = 0
        self._target = split_address(target_address)
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._lock = threading.Lock()
        self._sockets = set()
        self._flip_offset_bytes = None
        self._is_open = {TO_SERVER: threading.Event(), TO_CLIENT: threading.Event()}
        self.heal()
        self._accept_thread = threading.Thread(target=self._accept_connections, daemon=True)
        self._accept_thread.start()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._accept_thread.join()
        self._listener.close()
        self.reset_connections()
        self.heal()

    def cut(self, directions=(TO_SERVER, TO_CLIENT)):
        """Silently delays all data and end-of-file in `directions` until heal()."""
        for direction in directions:
            self._is_open[direction].clear()

    def heal(self):
        for is_open in self._is_open.values():
            is_open.set()

    def reset_connections(self):
        with self._lock:
            for connection in self._sockets:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

    def flip_bit(self, offset_bytes):
        """Flips one bit, in the first reply stream that reaches `offset_bytes`."""
        self._flip_offset_bytes = offset_bytes

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self.connection_count += 1
                threading.Thread(target=self._serve, args=(client,), daemon=True).start()

    def _serve(self, client):
        with client, socket.socket() as server:
            if server.connect_ex(self._target) != 0:
                return
            with self._lock:
                self._sockets |= {client, server}
            replies = threading.Thread(target=self._forward, args=(server, client, TO_CLIENT),
                                       daemon=True)
            replies.start()
            self._forward(client, server, TO_SERVER)
            replies.join()
            with self._lock:
                self._sockets -= {client, server}

    def _forward(self, source, destination, direction):
        offset_bytes = 0
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 18):
                if not self._is_open[direction].is_set():
                    self.blocked_chunk_count += 1
                self._is_open[direction].wait()
                if direction == TO_CLIENT:
                    chunk = self._corrupt_chunk(chunk, offset_bytes)
                destination.sendall(chunk)
                offset_bytes += len(chunk)
        self._is_open[direction].wait()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def _corrupt_chunk(self, chunk, offset_bytes):
        with self._lock:
            if self._flip_offset_bytes is None:
                return chunk
            index = self._flip_offset_bytes - offset_bytes
            if not 0 <= index < len(chunk):
                return chunk
            self._flip_offset_bytes = None
            self.flipped_bit_count += 1
        return chunk[:index] + bytes([chunk[index] ^ 1]) + chunk[index + 1:]
