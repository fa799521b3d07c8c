package pay.tessaly.http;

/** The version of HTTP that a client speaks. */
public enum Protocol {
    HTTP_1_1,
    HTTP_2,
    /** HTTP/2 where the server has it, and otherwise HTTP/1.1. */
    NEGOTIATED
}
