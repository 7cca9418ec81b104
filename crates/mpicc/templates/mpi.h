/* MPI for programs that run on Tidewater. Build with `tidewater mpicc` or `tidewater mpicxx`.
 * A function of the standard that is not declared here is not supported, and will not link. */

#ifndef TIDEWATER_MPI_H
#define TIDEWATER_MPI_H
#define TIDEWATER_MPI 1

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef int MPI_Comm, MPI_Datatype, MPI_Errhandler, MPI_Group, MPI_Info, MPI_Op, MPI_Request;
typedef int MPI_Fint, MPI_Range_[3];
typedef ptrdiff_t MPI_Aint;
typedef long long MPI_Count, MPI_Offset;
typedef void MPI_User_function(void *, void *, int *, MPI_Datatype *);

typedef struct MPI_Status {
    int MPI_SOURCE, MPI_TAG, MPI_ERROR;
    int private_[3];
} MPI_Status;

#define MPI_BOTTOM ((void *)0)
#define MPI_IN_PLACE ((void *)1)
#define MPI_STATUS_IGNORE ((MPI_Status *)0)
#define MPI_STATUSES_IGNORE ((MPI_Status *)0)

@DEFINITIONS@
int MPI_Ssend(const void *, int, MPI_Datatype, int, int, MPI_Comm);
int MPI_Issend(const void *, int, MPI_Datatype, int, int, MPI_Comm, MPI_Request *);
int MPI_Ssend_init(const void *, int, MPI_Datatype, int, int, MPI_Comm, MPI_Request *);
int MPI_Cancel(MPI_Request *);
int MPI_Pcontrol(int, ...);
double MPI_Wtime(void);
double MPI_Wtick(void);

/* C and Fortran have the same handles. */
#define MPI_Comm_c2f(comm) ((MPI_Fint)(comm))
#define MPI_Comm_f2c(comm) ((MPI_Comm)(comm))
#define MPI_Type_c2f(datatype) ((MPI_Fint)(datatype))
#define MPI_Type_f2c(datatype) ((MPI_Datatype)(datatype))

#define MPI_Aint_add(base, offset) ((MPI_Aint)(base) + (MPI_Aint)(offset))
#define MPI_Aint_diff(a, b) ((MPI_Aint)(a) - (MPI_Aint)(b))

/* Names that the standard has dropped, and older programs use. */
#define MPI_Address MPI_Get_address
#define MPI_Attr_get MPI_Comm_get_attr
#define MPI_Type_hindexed MPI_Type_create_hindexed
#define MPI_Type_hvector MPI_Type_create_hvector
#define MPI_Type_struct MPI_Type_create_struct
#define MPI_Type_extent(datatype, extent) MPI_Type_get_extent(datatype, (MPI_Aint *)0, extent)

#ifdef __cplusplus
}
#endif

#endif
