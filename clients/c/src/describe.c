/* Apart, so that a device that logs numbers does not link these sentences. */
#include "harrowgate.h"

const char *hg_describe(hg_status status) {
    switch (status) {
    case HG_OK:
        return "no error";
    case HG_ERR_CONFIG:
        return "a setting or a function of the platform is missing or out of range";
    case HG_ERR_CREDENTIAL:
        return "the certificate is not one of Harrowgate's";
    case HG_ERR_OTHER_DEVICE:
        return "the saved state belongs to a credential of another name";
    case HG_ERR_NEWER_STATE:
        return "the saved state was written by a later version";
    case HG_ERR_FLASH:
        return "the state cannot be read or saved";
    case HG_ERR_BUSY:
        return "the write before has no outcome yet";
    case HG_ERR_TOPIC:
        return "a topic must be 1 to 255 bytes of UTF-8, without control characters";
    case HG_ERR_TOO_LARGE:
        return "the write is too large";
    case HG_ERR_UNREACHABLE:
        return "an edge cannot be reached";
    case HG_ERR_REJECTED:
        return "an edge and this device do not accept each other's certificates: the device's has ended, or one is of another cluster";
    case HG_ERR_REVOKED:
        return "the certificate is revoked";
    case HG_ERR_FORBIDDEN:
        return "the credential is not a gateway's, or may not follow that prefix";
    case HG_ERR_POSITION:
        return "the position's name is in use for another prefix, or there are too many names";
    case HG_ERR_UNTRUSTED_EDGE:
        return "an edge's certificate has ended or is revoked, or its cluster has been replaced";
    case HG_ERR_PROTOCOL:
        return "an edge and this device do not understand each other";
    case HG_ERR_RENEWAL:
        return "the certificate is due for renewal, and that has failed";
    }
    return "unknown status";
}
